"""When a pilot has a process, what a retry of its start does, and when it is deleted."""

from functools import partial

import pytest

from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import ConflictError, NotFoundError, UnavailableError
from nodelease.protocol.resources import PilotSpec
from nodelease.scheduler.owners import incarnations, pilot_deletion, pilots
from nodelease.simulation.direct_scheduler import DirectScheduler
from tests.scheduler.harness import Cluster

DAY_S = 86_400


def send_renewal(cluster, name, task_counts, **fields):
    cluster.send_as_pilot(name, Renew(0.0, 0, task_counts=task_counts, is_settled=True, **fields))
    cluster.advance_time(0)


def confirm_seal(cluster, name, task_counts, **fields):
    cluster.advance_time(0)
    send_renewal(cluster, name, task_counts, seal_id=cluster.allocations[name].seal_id, **fields)


def report_idle(cluster, name, task_counts):
    cluster.advance_time(pilots.MIN_OPEN_DURATION_S)
    send_renewal(cluster, name, task_counts, is_idle=True)
    confirm_seal(cluster, name, task_counts, is_idle=True)


def end_pilot(cluster, name, task_counts):
    cluster.scheduler.stop_pilot(cluster.start_pilot(name, 1), cluster.now_s)
    report_idle(cluster, name, task_counts)
    return cluster.scheduler.get_pilot(name)


def list_pilots_with_a_process(cluster):
    return [name for name in cluster.demands if cluster.scheduler.get_pilot(name).record.incarnation]


def test_queued_pilot_has_a_process_only_while_it_may_start_soon_or_is_called():
    cluster = Cluster(1)
    names = [cluster.start_pilot(f"p{index}", 1).name for index in range(20)]
    prepared_names = list_pilots_with_a_process(cluster)
    assert prepared_names == names[: 1 + pilots.MAX_PREPARED_QUEUE_LENGTH]
    cluster.scheduler.open_pilot(cluster.scheduler.get_pilot("p19"), cluster.now_s)
    for name in prepared_names:
        report_idle(cluster, name, {"queued": 5})
    cluster.elect_leader()
    assert list_pilots_with_a_process(cluster) == ["p0", "p19"]

    cluster.scheduler.stop_pilot(cluster.scheduler.get_pilot("p1"), cluster.now_s)
    assert cluster.scheduler.get_pilot("p1").record.state == "ended"
    cluster.scheduler.stop_pilot(cluster.scheduler.get_pilot("p0"), cluster.now_s)
    cluster.advance_time(5)
    assert [grant.node for grant in cluster.allocations["p2"].nodes] == ["n00"]


def test_one_user_opens_a_bounded_number_of_queued_pilots(monkeypatch):
    monkeypatch.setattr(pilots, "MAX_USER_IDLE_PROCESS_COUNT", 2)
    cluster = Cluster(1)
    *_, last = [cluster.start_pilot(f"p{index}", 1) for index in range(4)]
    with pytest.raises(UnavailableError, match="MAX_USER_IDLE_PROCESS_COUNT"):
        cluster.scheduler.open_pilot(last, cluster.now_s)
    report_idle(cluster, "p1", {})
    cluster.scheduler.open_pilot(last, cluster.now_s)
    assert list_pilots_with_a_process(cluster) == ["p0", "p2", "p3"]


def test_retry_of_a_start_does_not_restart_a_pilot_whose_walltime_has_passed():
    cluster = Cluster(1)
    cluster.demands["tomo"] = 1

    def start_pilot(call_id):
        spec = PilotSpec(name="tomo", nodes=1, walltime_s=5)
        return cluster.scheduler.submit_pilot(spec, "user", bytes(16), cluster.now_s, call_id=call_id)

    start_pilot("first")
    cluster.advance_time(10)
    cluster.elect_leader()
    assert start_pilot("first").record.state == "stopping"
    assert start_pilot("second").record.state == "queued"


def test_force_deletes_a_stopping_pilot_only_once_its_attempts_have_ended():
    cluster = Cluster(1)
    pilot, timeouts = cluster.start_pilot("tomo", 1), cluster.scheduler.ledger.timeouts
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.advance_time(timeouts.node_lease_s)
    with pytest.raises(ConflictError, match="with force in"):
        cluster.scheduler.delete_pilot(pilot, cluster.now_s, force=True)
    cluster.advance_time(pilot.record.spec.notice_s + timeouts.lease_margin_s + 1)
    with pytest.raises(ConflictError, match="is stopping"):
        cluster.scheduler.delete_pilot(pilot, cluster.now_s)
    cluster.scheduler.delete_pilot(pilot, cluster.now_s, force=True)
    assert pilot.record.is_deleted and pilot.record.state == "ended"


def test_name_of_a_deleted_pilot_gets_a_new_queue_and_no_former_incarnation():
    cluster = Cluster(1)
    with pytest.raises(ConflictError, match="stop it"):
        cluster.scheduler.delete_pilot(cluster.start_pilot("tomo", 1), cluster.now_s)
    pilot = end_pilot(cluster, "tomo", {"queued": 2})
    with pytest.raises(ConflictError, match="2 unfinished tasks"):
        cluster.scheduler.delete_pilot(pilot, cluster.now_s)
    cluster.scheduler.delete_pilot(pilot, cluster.now_s, force=True)
    cluster.advance_time(0)
    assert pilot_deletion.list_deletable_pilots(cluster.scheduler.ledger) == []  # Its process still runs.
    del cluster.processes["tomo"]
    cluster.elect_leader()
    with pytest.raises(NotFoundError):
        cluster.scheduler.get_pilot("tomo")
    with pytest.raises(UnavailableError, match="being deleted"):
        cluster.start_pilot("tomo", 1)
    [deleted] = pilot_deletion.list_deletable_pilots(cluster.scheduler.ledger)
    pilot_deletion.remove_pilot(cluster.scheduler.ledger, deleted)
    cluster.advance_time(0)
    cluster.elect_leader()
    spec = PilotSpec(name="tomo", nodes=1)
    successor = cluster.scheduler.submit_pilot(spec, "another_user", bytes(16), cluster.now_s).record
    assert successor.queue_id != deleted.record.queue_id
    assert successor.incarnation_number > deleted.record.incarnation_number


@pytest.mark.parametrize(
    ("retention_s", "age_s", "expected_names"),
    [(0, 6 * DAY_S, []), (0, 300 * DAY_S, ["empty"]), (DAY_S, DAY_S, ["empty", "finished"])],
)
def test_retention_deletes_results_only_if_the_site_sets_it(retention_s, age_s, expected_names):
    cluster = Cluster(1, pilot_retention_s=retention_s)
    counts = {"empty": {"succeeded": 0}, "finished": {"succeeded": 3}, "unfinished": {"queued": 1}}
    ended_pilots = [end_pilot(cluster, name, task_counts) for name, task_counts in counts.items()]
    cluster.advance_time(age_s)
    cluster.advance_time(0)
    pilot_deletion.delete_expired_pilots(cluster.scheduler.ledger)
    assert [pilot.name for pilot in ended_pilots if pilot.record.is_deleted] == expected_names


def create_ended_pilot_with_process(**policy):
    cluster = Cluster(1, **policy)
    cluster.scheduler.stop_pilot(pilot := cluster.start_pilot("tomo", 1), cluster.now_s)
    cluster.advance_time(pilots.MIN_OPEN_DURATION_S)
    send_renewal(cluster, "tomo", {"queued": 0})
    return cluster, pilot


@pytest.mark.parametrize("queued_count", [0, 100])
def test_deletion_decides_by_the_counts_under_its_seal(queued_count):
    cluster, pilot = create_ended_pilot_with_process()
    seal = cluster.scheduler.delete_pilot(pilot, cluster.now_s)
    send_renewal(cluster, "tomo", {"queued": 0})  # Sent before the seal arrived.
    assert not pilot.record.is_deleted
    confirm_seal(cluster, "tomo", {"queued": queued_count})
    assert (pilot.record.is_deleted, seal.unfinished_count) == (queued_count == 0, queued_count)
    assert bool(cluster.allocations["tomo"].seal_id) == pilot.record.is_deleted


def test_late_confirmation_deletes_nothing():
    cluster, pilot = create_ended_pilot_with_process()
    cluster.scheduler.delete_pilot(pilot, cluster.now_s)
    cluster.advance_time(60)
    assert not pilot.record.is_deleted
    confirm_seal(cluster, "tomo", {"succeeded": 1})
    assert (pilot.record.is_deleted, cluster.allocations["tomo"].seal_id) == (False, 0)


def test_stale_idle_renewal_does_not_end_the_process():
    cluster, pilot = create_ended_pilot_with_process()
    send_renewal(cluster, "tomo", {"queued": 0}, is_idle=True)
    assert pilot.record.needs_process
    confirm_seal(cluster, "tomo", {"queued": 100})
    assert (pilot.record.needs_process, pilot.record.task_counts) == (True, {"queued": 100})


@pytest.mark.parametrize("task_counts", [{"queued": 0}, {"queued": 1}, {"succeeded": 1}])
def test_retention_verifies_the_counts_that_an_earlier_release_stored(task_counts):
    cluster, pilot = create_ended_pilot_with_process()
    pilot.record.needs_process = False
    incarnations.end_incarnation(cluster.scheduler.ledger, pilot, "unused", is_dead=True)
    cluster.advance_time(8 * DAY_S)
    cluster.advance_time(0)
    pilot_deletion.delete_expired_pilots(cluster.scheduler.ledger)
    assert not pilot.record.is_deleted
    confirm_seal(cluster, "tomo", task_counts)
    assert pilot.record.is_deleted == (task_counts == {"queued": 0})


def test_renewal_from_before_a_restart_does_not_end_the_pilot():
    cluster = Cluster(2)
    pilot = cluster.start_pilot("a", 1)
    end_pilot(cluster, "a", {"queued": 1})
    stale_renewal = Renew(0.0, 0, is_settled=True)
    stale_renewal.allocation_version = cluster.allocations["a"].version
    cluster.start_pilot("a", 1)
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.send_as_pilot("a", stale_renewal)
    cluster.advance_time(0)
    assert pilot.record.state == "stopping"
    send_renewal(cluster, "a", {}, allocation_version=cluster.allocations["a"].version)
    assert pilot.record.state == "ended"


@pytest.mark.parametrize("term_count", [0, 1, 2])
def test_allocation_states_the_period_since_the_last_report_of_tasks(monkeypatch, term_count):
    cluster = Cluster(1)
    cluster.start_pilot("a", 1)
    cluster.advance_time(5)
    send_renewal(cluster, "a", {"running": 1})
    report_time_s = cluster.now_s
    for _ in range(term_count):
        monkeypatch.setattr(
            "tests.scheduler.harness.DirectScheduler", partial(DirectScheduler, previous_time_s=cluster.now_s)
        )
        cluster.elect_leader()
        cluster.advance_time(5)
    cluster.advance_time(5)
    send_renewal(cluster, "a", {})  # As during a recovery.
    allocation = pilots.build_allocation(cluster.scheduler.ledger, cluster.scheduler.get_pilot("a"), [])
    assert allocation.unobserved_period_s == pytest.approx((report_time_s, cluster.now_s), abs=0.1)


def test_period_without_reports_outlasts_a_term_and_ends_at_the_next_report(monkeypatch):
    def get_period_start_after_election():
        monkeypatch.setattr(
            "tests.scheduler.harness.DirectScheduler", partial(DirectScheduler, previous_time_s=cluster.now_s)
        )
        cluster.elect_leader()
        scheduler = cluster.scheduler
        return pilots.build_allocation(scheduler.ledger, scheduler.get_pilot("a"), []).unobserved_period_s[0]

    cluster = Cluster(1)
    pilot = cluster.start_pilot("a", 1)
    send_renewal(cluster, "a", {"running": 1})
    report_time_s = cluster.now_s
    incarnations.end_incarnation(cluster.scheduler.ledger, pilot, "the process exited", is_dead=True)
    cluster.advance_time(20)
    assert get_period_start_after_election() == pytest.approx(report_time_s, abs=0.1)
    cluster.advance_time(20)
    send_renewal(cluster, "a", {"running": 1})
    cluster.advance_time(0)
    assert get_period_start_after_election() == pytest.approx(cluster.now_s, abs=0.1)
