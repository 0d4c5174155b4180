"""The pilot cancels the tasks of a lease that its client no longer renews."""

import pytest

from nodelease.pilot.log import queue_log
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.tasks import create_lease_id
from tests.pilot.calls import submit_tasks
from tests.pilot.harness import Harness, create_task
from tests.pilot.memory_storage import MemoryStorage, Site

LEASE_S = 10
LEASE_ID, OTHER_LEASE_ID = (create_lease_id(digit * 32, LEASE_S) for digit in "ab")


def submit_leased_tasks(harness, lease_id, duration_s, count):
    submit_tasks(harness.queue, create_task(duration_s, count), key=f"{lease_id}/{harness.take_number()}")
    harness.commit_now()


def renew_for(harness, lease_id, duration_s):
    for _ in range(duration_s):
        harness.pilot.core.submission_leases.renew_lease(lease_id, harness.now_s)
        harness.run_for(1)


def list_cancelled_ids(harness):
    return [id for id in range(1, harness.queue.next_id) if harness.queue.get_state(id) == "cancelled"]


@pytest.fixture
def harness():
    """`LEASE_ID` has the tasks 1 to 3 and 8 to 9, of which the first three run."""
    harness = Harness()
    harness.grant()
    submit_leased_tasks(harness, LEASE_ID, 1000, 3)
    harness.submit(create_task(1000, 2))
    submit_leased_tasks(harness, OTHER_LEASE_ID, 1000, 2)
    submit_leased_tasks(harness, LEASE_ID, 1000, 2)
    return harness


def test_expiry_cancels_only_the_tasks_of_its_lease(harness):
    renew_for(harness, OTHER_LEASE_ID, LEASE_S - 1)
    assert list_cancelled_ids(harness) == []
    renew_for(harness, OTHER_LEASE_ID, 3 * LEASE_S)
    assert list_cancelled_ids(harness) == [1, 2, 3, 8, 9]
    assert harness.pilot.core.submission_leases.get_renewal_ages(harness.now_s).keys() == {OTHER_LEASE_ID}


def test_lease_is_listed_until_its_processes_are_dead(harness):
    harness.run_for(LEASE_S - 1)
    for node in harness.nodes.values():
        node.is_partitioned = True
    harness.run_for(2)
    assert list_cancelled_ids(harness) == [6, 7, 8, 9]
    assert harness.pilot.core.submission_leases.get_renewal_ages(harness.now_s) == {LEASE_ID: None}


def test_next_incarnation_gives_the_client_a_whole_lease(harness):
    harness.run_for(LEASE_S - 1)
    harness.start_incarnation()
    harness.run_for(LEASE_S - 1)
    assert list_cancelled_ids(harness) == []
    harness.run_for(3)
    assert list_cancelled_ids(harness) == [1, 2, 3, 6, 7, 8, 9]


def test_pause_of_the_pilot_does_not_count_as_silence():
    harness = Harness()
    submit_leased_tasks(harness, LEASE_ID, 1000, 1)
    harness.pilot.is_paused = True
    harness.run_for(2 * LEASE_S)
    harness.pilot.is_paused = False
    harness.run_for(LEASE_S / 2)
    assert list_cancelled_ids(harness) == []


def test_outage_of_the_authentication_does_not_count_as_silence(harness):
    harness.pilot.core.can_authenticate = lambda _: False
    harness.run_for(3 * LEASE_S)
    harness.pilot.core.can_authenticate = lambda _: True
    harness.run_for(LEASE_S - 1)
    assert list_cancelled_ids(harness) == []
    harness.run_for(3)
    assert list_cancelled_ids(harness) == [1, 2, 3, 6, 7, 8, 9]


def test_lease_ends_with_its_last_task():
    harness = Harness()
    harness.grant()
    submit_leased_tasks(harness, LEASE_ID, 1, 4)
    harness.run_for(LEASE_S / 2)
    assert (harness.queue.counts["succeeded"], harness.queue.leased_ranges) == (4, {})


def test_snapshot_keeps_the_leases(monkeypatch):
    monkeypatch.setattr(queue_log, "SNAPSHOT_KEY_COUNT", 0)
    log = QueueLog(MemoryStorage(site := Site()), "queue")
    queue = run_synchronously(log.recover_queue())
    submit_tasks(queue, create_task(1, 3), key=f"{LEASE_ID}/1")
    records = queue.take_records()
    log.capture_if_due(queue, is_pilot_ended=True)
    run_synchronously(log.write_batch(records))
    run_synchronously(log.save_snapshot())
    recovered_queue = run_synchronously(QueueLog(MemoryStorage(site), "queue").recover_queue())
    assert list(recovered_queue.leased_ranges[LEASE_ID]) == [(1, 3)]
