"""The permits with which nodes extend their own leases, on a real file system."""

import asyncio
import shutil
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from nodelease.agent.effects import CheckLeasePermit
from nodelease.agent.lease_permits import PermitChecker
from nodelease.directory_markers import write_site_id
from nodelease.lease_permits import LeasePermits
from nodelease.pilot.driver import PilotDriver
from nodelease.pilot.service import PilotService
from nodelease.protocol.identifiers import GENERATION_SHIFT
from tests.agent.harness import wait_until

RESTORED_EPOCH = (1 << GENERATION_SHIFT) + 5


@pytest.fixture
def permits(tmp_path):
    write_site_id([tmp_path])
    permits = LeasePermits(str(tmp_path), "queue")
    permits.open_generation(1)
    return permits


def has_permit(permits, node, epoch):
    try:
        permits.require_permit(node, epoch)
    except OSError:
        return False
    return True


def test_revocation_ends_one_permit_and_outlives_its_process(permits):
    assert has_permit(permits, "a", 5)
    for incarnation in (2, 3):
        permits.revoke_permit("a", 5)
        permits.open_generation(incarnation)
        assert [has_permit(permits, *grant) for grant in [("a", 5), ("a", 6), ("b", 5)]] == [
            False,
            True,
            True,
        ]


def test_restore_ends_the_permits_of_all_earlier_grants(permits):
    permits.open_generation(RESTORED_EPOCH)
    assert not has_permit(permits, "a", 5)
    assert has_permit(permits, "a", RESTORED_EPOCH)


def test_pilot_restores_its_permits_and_revocations_in_a_replaced_directory(permits, tmp_path, monkeypatch):
    async def replace_directory():
        assert await PilotService._revoke_permit(service, "a", 5)
        shutil.rmtree(tmp_path / ".lease-permits-v1")
        task = asyncio.create_task(PilotService._restore_permits(service, Mock(sessions=["a", "b"])))
        await wait_until(lambda: has_permit(permits, "b", 5))
        task.cancel()

    monkeypatch.setattr("nodelease.pilot.service.PERMIT_RESTORATION_INTERVAL_S", 0.01)
    service = Mock(_revoked_grants=set(), _incarnation=1, _config=Mock(output_directory=str(tmp_path)))
    service.get_allocation = lambda: SimpleNamespace(queue_id="queue")
    for name in ("_change_permits", "_open_permit_generation"):
        setattr(service, name, partial(getattr(PilotService, name), service))
    asyncio.run(replace_directory())
    assert not has_permit(permits, "a", 5)


def test_deleted_queue_has_no_permit(permits):
    permits.revoke_permit("a", 5)
    permits.delete_permits()
    assert not has_permit(permits, "a", 5)


def test_machine_without_the_mount_neither_has_nor_revokes_a_permit(tmp_path):
    permits = LeasePermits(str(tmp_path), "queue")
    with pytest.raises(OSError, match="not mounted"):
        permits.open_generation(1)
    with pytest.raises(FileNotFoundError):
        permits.revoke_permit("a", 5)
    assert not has_permit(permits, "a", 5)


def test_agent_reports_only_an_unrevoked_permit(permits, tmp_path):
    async def check_permits():
        permitted_checks = []
        checker = PermitChecker("a", str(tmp_path), permitted_checks.append)

        def start_second_check():
            checker.start_check(CheckLeasePermit("queue", 6, 0.0))  # Ignored while the first one runs.
            return permitted_checks

        checker.start_check(CheckLeasePermit("queue", 5, 0.0))
        return (await wait_until(start_second_check))[0].epoch

    permits.revoke_permit("a", 5)
    assert asyncio.run(check_permits()) == 6


@pytest.mark.parametrize("is_opened", [False, True])
def test_pilot_records_no_change_of_permits_that_has_failed(is_opened):
    driver, dispatcher = AsyncMock(), Mock(unrevoked_sessions=[Mock()])
    driver.wait_until.side_effect = [None, None, None, TimeoutError]
    driver._open_permit_generation.return_value, driver._revoke_permit.return_value = is_opened, False
    with pytest.raises(TimeoutError):
        asyncio.run(PilotDriver._revoke_permits(driver, dispatcher))
    assert dispatcher.record_opened_generation.called == driver._revoke_permit.called == is_opened
    assert not dispatcher.record_revoked_permit.called
