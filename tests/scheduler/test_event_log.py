"""The event log on virtual time. The expected owners and usage come from the model agents."""

import asyncio
import itertools
import random
import types
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from nodelease.directory_markers import write_site_id
from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.resources import NodeSelection, PilotResize
from nodelease.scheduler import pacing
from nodelease.scheduler.event_time import record_failover_shift
from nodelease.scheduler.events import archive
from nodelease.scheduler.events import log as event_log
from nodelease.scheduler.events.log import EventLog
from nodelease.scheduler.nodes import disconnect_agent
from nodelease.scheduler.owners.pilot_deletion import remove_pilot
from nodelease.scheduler.owners.pilots import stop_pilot
from nodelease.scheduler.records import decode_records
from nodelease.simulation.direct_scheduler import DirectScheduler
from tests.scheduler import harness
from tests.scheduler.harness import Cluster
from tests.scheduler.test_urgent_pilots import PilotCluster

KEPT_EVENT_COUNT = 8


class LoggedCluster(Cluster):
    wall_offset_s = 0.0

    def __init__(self, monkeypatch, archive_directory):
        super().__init__(6, history_event_count=KEPT_EVENT_COUNT)
        self.config = replace(self.config, archive_directory=archive_directory and str(archive_directory))
        if archive_directory and archive_directory.exists():
            write_site_id([archive_directory])
        self.segment_values = {}  # The keys of the store that are no records.
        clock = types.SimpleNamespace(
            **vars(event_log.time) | {"time": lambda: self.now_s + self.wall_offset_s}
        )
        monkeypatch.setattr(event_log, "time", clock)
        monkeypatch.setattr(pacing, "PAUSE_S", 0)
        self.samples = []  # (time, owner by node)
        self.start_term()

    def start_term(self, clock_id=None):
        async def commit():
            self.advance_time(0)

        self.elect_leader(self.scheduler.ledger.clock_id if clock_id is None else clock_id)
        self.log = EventLog(self.scheduler.ledger, self, lambda: self.now_s, commit)
        asyncio.run(self.log.load_checkpoint(decode_records))
        self.advance_time(0)

    def connect_agent(self, name):
        """It precedes the first commit of a term."""
        record_failover_shift(self.scheduler.ledger, self.wall_offset_s)
        super().connect_agent(name)

    async def get_prefix(self, prefix):
        values = self.store | self.segment_values
        return {key: value for key, value in sorted(values.items()) if key.startswith(prefix)}

    async def put(self, key, value):
        self.segment_values[key] = value

    async def delete(self, key):
        self.segment_values.pop(key, None)

    def _run_step(self):
        self.scheduler.ledger.max_event_count = float("inf")  # A replica attaches the log before any step.
        return super()._run_step()

    def run_workload(self, step_count):
        self.start_pilot("tomo", 6)
        self.run_requests(step_count)

    def run_requests(self, step_count):
        generator = random.Random(1)
        for _ in range(step_count):
            if generator.random() < 0.2:
                self.start_term()
            run_id = self.request_urgent(generator.randint(1, 4))
            self.sample_owners()
            self.finish_run(run_id)
            self.sample_owners()
            while asyncio.run(self.log.seal_segment()):
                pass

    def sample_owners(self):
        self.advance_time(5)
        owners = {name: agent.grant and agent.grant.owner for name, agent in self.agents.items()}
        self.samples.append((self.now_s, owners))
        self.advance_time(5)

    def count_stored_events(self):
        return sum(key.startswith("ledger/events/") for key in self.store)


@pytest.mark.parametrize("archive_state", ["writable", "unset", "missing", "repaired"])
def test_log_answers_for_every_time_while_the_ledger_stays_flat(monkeypatch, tmp_path, archive_state):
    directory = {"writable": tmp_path, "unset": None}.get(archive_state, tmp_path / "archive")
    cluster = LoggedCluster(monkeypatch, directory)
    cluster.run_workload(15)
    if archive_state == "repaired":
        directory.mkdir()
        write_site_id([directory])
    asyncio.run(cluster.log.move_stored_segments())
    cluster.start_term()
    assert bool(cluster.segment_values) == (archive_state in ("unset", "missing"))
    assert cluster.count_stored_events() < 2 * KEPT_EVENT_COUNT
    for unix_time, owners in cluster.samples:
        histories = [asyncio.run(cluster.log.get_node_history(name, unix_time)) for name in owners]
        assert {history.node: history.owner for history in histories} == owners
        report = asyncio.run(cluster.log.get_usage(unix_time - 1, unix_time + 1, None))
        expected = Counter(owner.partition(":")[0] for owner in owners.values())
        assert {usage.kind: usage.node_s / 2 for usage in report.allocations} == expected
        assert [(usage.user, usage.node_s) for usage in report.users] == [("user", 12)]
    events = asyncio.run(cluster.log.list_events(0, 10_000, None))
    assert [event.owner for event in events if event.kind == "succeeded"] == [
        f"urgent:u{number}" for number in range(1, 16)
    ]


@pytest.mark.parametrize("step_s", [50_000, -50_000, 8, -8])
@pytest.mark.parametrize("is_corrected", [True, False])
def test_archived_history_follows_each_step_of_the_wall_clock(monkeypatch, tmp_path, step_s, is_corrected):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.wall_offset_s = 1e6
    cluster.run_workload(4)
    cluster.wall_offset_s += step_s
    cluster.run_requests(6)
    cluster.wall_offset_s -= step_s * is_corrected
    cluster.run_requests(4)
    for time_s, owners in cluster.samples:
        unix_time = time_s + cluster.wall_offset_s
        assert {n: asyncio.run(cluster.log.get_node_history(n, unix_time)).owner for n in owners} == owners
    times = [event.time for event in asyncio.run(cluster.log.list_events(0, 10_000, None))]
    assert times == sorted(times)


def test_an_outage_that_cluster_time_has_lost_moves_no_archived_time(monkeypatch, tmp_path):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.run_workload(8)
    time_s, owners = cluster.samples[2]
    cluster.wall_offset_s += 3600
    cluster.start_term(clock_id=9)
    assert {n: asyncio.run(cluster.log.get_node_history(n, time_s)).owner for n in owners} == owners


@pytest.mark.parametrize("step_s", [3600.0, -3600.0])
def test_step_of_the_wall_clock_changes_no_usage(monkeypatch, tmp_path, step_s):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    started_at_s, cluster.wall_offset_s = cluster.now_s, 1e6
    cluster.run_workload(5)
    cluster.wall_offset_s += step_s
    for _ in range(5):
        report = asyncio.run(cluster.log.get_usage(None, None, None))
        assert report.users[0].node_s == pytest.approx(6 * (cluster.now_s - started_at_s), rel=0.02)
        run_id = cluster.request_urgent(2)
        cluster.sample_owners()
        cluster.finish_run(run_id)
        cluster.sample_owners()
        while asyncio.run(cluster.log.seal_segment()):
            pass
    unix_time = cluster.samples[-3][0] + cluster.wall_offset_s
    assert asyncio.run(cluster.log.get_usage(unix_time - 1, unix_time + 1, None)).users[0].node_s == 12


def test_history_names_why_the_owner_changed(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.start_pilot("tomo", 6, walltime_s=50)
    cluster.sample_owners()
    run_id = cluster.request_urgent(6)
    cluster.sample_owners()
    cluster.finish_run(run_id, exit_code=1)
    cluster.advance_time(100)
    history = asyncio.run(cluster.log.get_node_history("n00", None))
    assert [(o.owner, o.start_reason.split(":")[0], o.end_reason[:26]) for o in history.ownerships] == [
        ("pilot:tomo", "granted", "reclaimed: for urgent:u1"),
        ("urgent:u1", "granted", "failed: rank 0 on n00: exi"),
        ("pilot:tomo", "regrow_confirmed", "stopped: the walltime ende"),
    ]
    assert history.owner is None
    earlier = asyncio.run(cluster.log.get_node_history("n00", cluster.samples[0][0]))
    assert (earlier.owner, earlier.ownerships) == ("pilot:tomo", history.ownerships[:2])
    with pytest.raises(NotFoundError, match="node='n99'"):
        asyncio.run(cluster.log.get_node_history("n99", None))


def test_work_is_reported_for_its_period_and_its_user(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.start_pilot("tomo", 1)
    for completed_slot_s, killed_slot_s in ((100, 10), (300, 15)):
        renewal = Renew(0.0, 1, task_counts={"queued": 1})
        renewal.completed_slot_s, renewal.killed_slot_s = completed_slot_s, killed_slot_s
        cluster.send_as_pilot("tomo", renewal)
        if not cluster.samples:
            asyncio.run(cluster.log.record_work())
        cluster.sample_owners()
    for since, expected in ((None, (300, 15)), (cluster.samples[0][0], (200, 5))):
        [usage] = asyncio.run(cluster.log.get_usage(since, None, "user")).allocations
        assert (usage.pilot, usage.completed_slot_s, usage.killed_slot_s) == ("tomo", *expected)
    assert asyncio.run(cluster.log.get_usage(None, None, "other")).allocations == []


def test_events_with_many_nodes_are_sealed_early(monkeypatch):
    monkeypatch.setattr(event_log, "MAX_KEPT_NODE_NAME_COUNT", 10)
    monkeypatch.setattr(event_log, "SEGMENT_NODE_NAME_COUNT", 3)
    cluster = LoggedCluster(monkeypatch, None)
    cluster.run_workload(5)
    assert 0 < sum(len(event.nodes) for event in cluster.view.list_events(0, 10_000, None)) <= 10
    events = asyncio.run(cluster.log.list_events(0, 10_000, None))
    assert sum(event.kind == "succeeded" for event in events) == 5


def test_events_stay_beyond_the_share_of_the_store(monkeypatch):
    max_stored_bytes = 3000
    monkeypatch.setattr(archive, "MAX_STORE_FRACTION", max_stored_bytes / (6400 << 20))
    cluster = LoggedCluster(monkeypatch, None)
    cluster.run_workload(30)
    segments = asyncio.run(cluster.get_prefix(archive.SEGMENT_PREFIX))
    assert sum(map(len, segments.values())) > max_stored_bytes
    report = asyncio.run(cluster.log.get_usage(None, None, None))
    assert report.users[0].node_s == pytest.approx(6 * (report.end_time - report.start_time), rel=0.01)
    unix_time, owners = cluster.samples[0]
    assert asyncio.run(cluster.log.get_node_history("n00", unix_time)).owner == owners["n00"]


def test_totals_stay_right_and_old_times_are_an_error_without_the_oldest_files(monkeypatch, tmp_path):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.run_workload(30)
    for path in sorted((tmp_path / "events").iterdir())[:-2]:
        path.unlink()
    report = asyncio.run(cluster.log.get_usage(None, None, None))
    assert report.users[0].node_s == pytest.approx(6 * (report.end_time - report.start_time), rel=0.01)
    with pytest.raises(NotFoundError, match="does not cover"):
        asyncio.run(cluster.log.get_node_history("n00", cluster.samples[0][0]))


def test_unmounted_archive_gets_no_segment_and_hides_no_event(monkeypatch, tmp_path):
    def count_successes(after):
        events = asyncio.run(cluster.log.list_events(after, 10_000, None))
        return sum(event.kind == "succeeded" for event in events)

    cluster = LoggedCluster(monkeypatch, directory := tmp_path / "archive")
    directory.mkdir()
    cluster.start_term()
    cluster.run_workload(5)
    assert (count_successes(0), list(directory.iterdir())) == (5, [])
    write_site_id([directory])
    asyncio.run(cluster.log.move_stored_segments())
    assert not cluster.segment_values
    sequence = cluster.scheduler.ledger.counters.sequence
    directory.rename(tmp_path / "shared")
    directory.mkdir()
    cluster.run_requests(5)
    assert count_successes(sequence) == 5
    with pytest.raises(NodeleaseError, match="is not mounted"):
        count_successes(0)
    (tmp_path / "shared").rename(directory)  # It fails unless the mount point is still empty.
    assert count_successes(0) == 10


def test_segments_of_a_later_term_replace_those_after_a_restored_backup(monkeypatch, tmp_path):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.run_workload(5)
    backup = dict(cluster.store)
    cluster.run_workload(8)
    cluster.store = backup
    cluster.start_term()
    cluster.run_workload(12)
    events = asyncio.run(cluster.log.list_events(0, 10_000, None))
    assert [event.owner for event in events if event.kind == "succeeded"] == [
        f"urgent:u{number}" for number in (*range(1, 6), *range(14, 26))
    ]


def restore_backup(cluster, backup, generation):
    cluster.store, cluster._terms = dict(backup), itertools.count(generation << GENERATION_SHIFT | 1)
    cluster.start_term()


def list_sequences(cluster, after=0):
    return [event.sequence for event in asyncio.run(cluster.log.list_events(after, 10_000, None))]


def test_restore_repeats_no_sequence_number_and_hides_no_event_of_a_newer_backup(monkeypatch, tmp_path):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.run_workload(2)
    older_backup = dict(cluster.store)
    cluster.run_requests(8)
    newer_backup, sequences = dict(cluster.store), list_sequences(cluster)
    restore_backup(cluster, older_backup, 1)
    assert list_sequences(cluster, after=sequences[-1])
    cluster.run_requests(3)
    restore_backup(cluster, newer_backup, 2)
    cluster.run_requests(3)
    assert list_sequences(cluster)[: len(sequences)] == sequences
    newest_events = asyncio.run(cluster.log.list_newest_events(10_000, None))
    assert [event.sequence for event in newest_events] == list_sequences(cluster)


@pytest.mark.parametrize("has_open_notice", [False, True])
def test_period_that_a_restore_has_lost_has_no_owner_and_no_usage(monkeypatch, has_open_notice):
    cluster = LoggedCluster(monkeypatch, None)
    pilot = cluster.start_pilot("tomo", 1, notice_s=900 * has_open_notice)
    if has_open_notice:
        cluster.agents["n00"].has_unkillable_process = True
        stop_pilot(cluster.scheduler.ledger, pilot, "test")
    cluster.advance_time(50)
    backup, backup_time_s = dict(cluster.store), cluster.now_s
    cluster.advance_time(500)
    monkeypatch.setattr(harness, "DirectScheduler", partial(DirectScheduler, previous_time_s=backup_time_s))
    restore_backup(cluster, backup, 1)
    assert asyncio.run(cluster.log.get_usage(None, None, None)).users[0].node_s == pytest.approx(50, abs=2)
    assert asyncio.run(cluster.log.get_node_history("n00", backup_time_s - 1)).owner == "pilot:tomo"
    with pytest.raises(NotFoundError, match="was restored"):
        asyncio.run(cluster.log.get_node_history("n00", backup_time_s + 1))


@pytest.mark.parametrize(
    ("exit_delay_s", "expected_s", "failover"),
    [
        (0, 0, None),
        (10, 10, None),
        (100, 20, None),
        (10, 10, "before_exit"),
        (0.8, 0.8, None),
        (10, 10, "before_proof"),
    ],
)
def test_usage_has_the_used_part_of_a_notice(monkeypatch, exit_delay_s, expected_s, failover):
    cluster = LoggedCluster(monkeypatch, None)
    pilot = cluster.start_pilot("tomo", 1, notice_s=20)
    [name], stop_time_s = pilot.nodes, cluster.now_s
    cluster.agents[name].has_unkillable_process = True
    stop_pilot(cluster.scheduler.ledger, pilot, "test")
    cluster.advance_time(exit_delay_s)
    if failover == "before_exit":
        cluster.start_term()
    cluster.agents[name].has_unkillable_process = False
    if failover == "before_proof":
        cluster.start_term()
    cluster.send_report(name)
    cluster.advance_time(5)
    cluster.start_term()  # The proof that it gets adds nothing.
    [ownership] = asyncio.run(cluster.log.get_node_history(name, None)).ownerships
    assert ownership.end_time == pytest.approx(stop_time_s + expected_s, abs=0.1)
    [usage] = asyncio.run(cluster.log.get_usage(None, None, None)).users
    assert usage.node_s == pytest.approx(ownership.end_time - ownership.start_time, abs=0.01)


@pytest.mark.parametrize(("notice_s", "is_deleted"), [(200, True), (1500, False), (1500, True)])
def test_usage_has_an_interval_inside_a_notice(monkeypatch, notice_s, is_deleted):
    cluster = LoggedCluster(monkeypatch, None)
    pilot = cluster.start_pilot("tomo", 1, notice_s=notice_s)
    [name], stop_time_s = pilot.nodes, cluster.now_s
    cluster.agents[name].has_unkillable_process = True
    stop_pilot(cluster.scheduler.ledger, pilot, "test")
    for _ in range(3):
        cluster.advance_time(notice_s / 4)
        cluster.finish_run(cluster.request_urgent(1))  # Events of another node.
    cluster.agents[name].has_unkillable_process = False
    cluster.send_report(name)
    cluster.advance_time(5)
    if is_deleted:
        remove_pilot(cluster.scheduler.ledger, pilot)
    report = asyncio.run(cluster.log.get_usage(stop_time_s + 5, stop_time_s + 9, None))
    assert sum(usage.node_s for usage in report.users) == pytest.approx(4, abs=0.01)


def test_removed_node_keeps_its_archived_owners(monkeypatch, tmp_path):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    for _ in range(3):
        cluster.finish_run(cluster.request_urgent(6))
    expected = asyncio.run(cluster.log.get_node_history("n00", None)).ownerships
    disconnect_agent(cluster.scheduler.ledger, cluster.scheduler.ledger.nodes["n00"])
    del cluster.agents["n00"]
    cluster.scheduler.remove_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    cluster.advance_time(0)
    cluster.run_requests(10)
    assert len(expected) == 3
    assert asyncio.run(cluster.log.get_node_history("n00", None)).ownerships == expected
    with pytest.raises(NotFoundError):
        asyncio.run(cluster.log.get_node_history("unknown", None))


def test_stall_between_the_readings_of_two_clocks_shifts_no_event(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.start_pilot("tomo", 6)
    expected_events = asyncio.run(cluster.log.list_events(0, 100, None))
    stalls_s = [0.06]

    def read_unix_time_and_stall():
        unix_time = cluster.now_s
        cluster.now_s += stalls_s.pop() if stalls_s else 0.0
        return unix_time

    monkeypatch.setattr(event_log.time, "time", read_unix_time_and_stall)
    assert asyncio.run(cluster.log.list_events(0, 100, None)) == expected_events
    assert expected_events and not stalls_s


@pytest.mark.parametrize("shift_s", [0.03, -0.03, 0.6, -0.6])
def test_failovers_that_shift_cluster_time_move_no_event_and_no_ownership(monkeypatch, tmp_path, shift_s):
    def read_log():
        events = asyncio.run(cluster.log.list_events(0, 10_000, None))
        return events, asyncio.run(cluster.log.get_node_history("n00", None)).ownerships

    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.run_workload(3)
    for _ in range(4):
        expected_events, expected_ownerships = read_log()
        cluster.wall_offset_s -= shift_s  # The next leader's cluster time is ahead by `shift_s`.
        cluster.start_term()
        events, ownerships = read_log()
        assert (events[: len(expected_events)], ownerships) == (expected_events, expected_ownerships)
        sent_time = cluster.now_s + cluster.wall_offset_s
        run_id = cluster.request_urgent(6)
        assert read_log()[0][len(events)].time == pytest.approx(sent_time, abs=0.001)
        cluster.sample_owners()
        cluster.finish_run(run_id)
        cluster.sample_owners()
        while asyncio.run(cluster.log.seal_segment()):
            pass


class LoggedPilotCluster(LoggedCluster, PilotCluster):
    pass


@pytest.mark.parametrize("is_sealed", [False, True])
def test_history_of_a_node_that_its_pilot_keeps_has_ends_and_one_epoch(monkeypatch, tmp_path, is_sealed):
    cluster, times_s = LoggedPilotCluster(monkeypatch, tmp_path), []
    cluster.start_pilot("scan", 2)
    names = cluster.list_nodes_of("pilot:scan")
    for request_id in ("first", "second", None):
        cluster.advance_time(5)
        times_s.append(cluster.now_s - 1)
        if request_id:
            cluster.resize_urgent("scan", 2, id=request_id)
    cluster.scheduler.resize_pilot(cluster.scheduler.get_pilot("scan"), PilotResize(nodes=1), cluster.now_s)
    cluster.advance_time(0)
    name = next(e for e in cluster.scheduler.ledger.events if e.detail == "no longer urgent").nodes[0]
    assert name in names
    while is_sealed and asyncio.run(cluster.log.seal_segment()):
        pass

    owners = ["pilot:scan", "urgent:first", "urgent:second", "pilot:scan"]
    ownerships = asyncio.run(cluster.log.get_node_history(name, None)).ownerships
    assert [(o.owner, o.epoch) for o in ownerships] == [(owner, ownerships[0].epoch) for owner in owners]
    for former, latter in itertools.pairwise(ownerships):
        assert (former.end_time, former.end_reason) == (latter.start_time, latter.start_reason)
    assert [asyncio.run(cluster.log.get_node_history(name, t)).owner for t in times_s] == owners[:3]


@pytest.mark.parametrize("request_count", [0, 3])
@pytest.mark.parametrize(
    ("error_s", "counted_s"),
    [(-50_000, 0), (50_000, 50_100), (50_000, 100), (-50_000, 100), (0, 100), (0, 0)],
)
def test_wrong_wall_clock_after_an_outage_moves_no_earlier_time(
    monkeypatch, tmp_path, error_s, counted_s, request_count
):
    """Cluster time counts `counted_s` of an outage of 100 s. The error is corrected after some requests."""

    def read_log(until):
        events = asyncio.run(cluster.log.list_events(0, 10_000, None))
        usage = asyncio.run(cluster.log.get_usage(until - 50, until, None))
        allocations = asyncio.run(cluster.log.list_charged_allocations(until - 50, until, 0, None))
        return [event for event in events if event.time <= until], usage, allocations

    cluster, expected_logs, samples = LoggedCluster(monkeypatch, tmp_path), {}, []
    cluster.wall_offset_s = 1e6
    cluster.start_term()
    cluster.start_pilot("tomo", 6, walltime_s=1e6)
    for clock_id in (8, 9, None):
        cluster.run_requests(3)
        samples += [(time_s + cluster.wall_offset_s, owners) for time_s, owners in cluster.samples]
        cluster.samples.clear()
        for unix_time, owners in samples:
            histories = {name: asyncio.run(cluster.log.get_node_history(name, unix_time)) for name in owners}
            assert {name: history.owner for name, history in histories.items()} == owners
            assert all(unix_time - 400 < h.ownerships[0].start_time <= unix_time for h in histories.values())
        assert {until: read_log(until) for until in expected_logs} == expected_logs
        expected_logs[samples[-1][0]] = read_log(samples[-1][0])
        if clock_id is not None:
            cluster.now_s += counted_s
            cluster.wall_offset_s += 100 - counted_s + error_s
            cluster.start_term(clock_id)
            cluster.run_requests(request_count)
            cluster.wall_offset_s -= error_s
    assert all(usage.users and allocations for _, usage, allocations in expected_logs.values())
