import pytest

from nodelease.deployment import doctor
from nodelease.store import disk_metrics


@pytest.mark.parametrize(("max_sync_s", "expected_status"), [(0, "warning"), (60, "ok")])
def test_doctor_compares_the_disk_with_the_requirement(
    single_store, monkeypatch, max_sync_s, expected_status
):
    monkeypatch.setattr(doctor, "MAX_SYNC_S", max_sync_s)
    monkeypatch.setattr(disk_metrics, "MEASUREMENT_S", 3)
    statuses = {finding.check: finding.status for finding in doctor._check_store(single_store.config)}
    assert statuses["disk of a"] == expected_status
