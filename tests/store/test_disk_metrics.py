import shutil
from weakref import WeakKeyDictionary

import pytest

from nodelease.certificates import create_certificates
from nodelease.deployment import doctor
from nodelease.store import disk_metrics
from nodelease.store.credentials import find_credentials
from nodelease.transport import tls


@pytest.mark.parametrize(("max_sync_s", "expected_status"), [(0, "warning"), (60, "ok")])
def test_doctor_compares_the_disk_with_the_requirement(
    single_store, monkeypatch, max_sync_s, expected_status
):
    monkeypatch.setattr(doctor, "MAX_SYNC_S", max_sync_s)
    monkeypatch.setattr(disk_metrics, "MEASUREMENT_S", 3)
    statuses = {finding.check: finding.status for finding in doctor._check_store(single_store.config)}
    assert statuses["disk of a"] == expected_status


async def test_session_uses_the_certificates_of_a_reload(single_store, monkeypatch):
    monkeypatch.setattr(tls, "_LOADERS", WeakKeyDictionary())  # Without the contexts of other tests.
    config, tls_directory = single_store.config, single_store.directory / "tls"
    async with disk_metrics.create_metrics_session(find_credentials(config, "a")) as session:
        single_store.kill_members("a")
        shutil.rmtree(tls_directory)
        create_certificates(tls_directory, {tls.Identity("store", "a"): ["127.0.0.1"]})
        single_store.start_members("a")
        await single_store.wait_for_members()
        tls.load_contexts()()
        assert list(await disk_metrics.fetch_sync_totals(session, config.store)) == ["a"]
