"""An `AgentTable` and its `TableLink`, joined by the wire encoding."""

import itertools
import math
import random

import msgspec
import pytest
from msgspec.structs import replace

from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import (
    AgentHello,
    Grant,
    NodeDescription,
    NodeReport,
    PendingExit,
    Probe,
    ProbeUnacknowledged,
    ProgramQuery,
    RankCommand,
    RankUsage,
    RenewNode,
    Revoke,
    RevokedLog,
)
from nodelease.scheduler.agents import table
from nodelease.scheduler.agents.messages import Authority, FromTable, SetTerms, ToTable
from nodelease.scheduler.agents.table import ANNOUNCEMENT_INTERVAL_S, NO_AUTHORITY, AgentTable
from nodelease.scheduler.service.table_links import TableLink
from nodelease.transport.tls import Identity

HELLO = AgentHello("boot", NodeDescription("host:1", 1))
START_S, OFFSET_S, LEASE_S = 10.0, 1000.0, 30.0  # The table's clock, and cluster time minus it.
AUTHORITY = Authority(1, OFFSET_S, OFFSET_S + START_S + 3, LEASE_S)
REPORT = NodeReport(7, "owned", 100.0, lease_until_s=130.0, term=1)
HEARTBEAT = replace(REPORT, clock_s=104.0, lease_until_s=134.0)
EXPIRING_REPORT = replace(REPORT, clock_s=110.0)
SHARED_REPORT = replace(REPORT, clock_s=0.0, lease_until_s=None)
CHANGED_VALUES = {bool: True, int: 9, float: 9.5, str: "text", type(None): 9}
CHANGED_FIELDS = {
    "state": "ended",
    "end_reason": "end_time",
    "revoked_logs": (RevokedLog(1, True, ""),),
    "pending_exit": PendingExit(0, ""),
    "usage": RankUsage(10, 1),
}


class Agent:
    def __init__(self, serial_number):
        self.peer, self.serial_number = Identity("agent", f"node{serial_number}"), serial_number
        self.created_at_s, self.messages, self.is_closed = 0.0, [], False

    def send(self, message):
        self.messages.append(message)

    def send_probe(self, probe):
        self.watched_probe = probe

    def flush(self):
        pass

    def close(self):
        self.is_closed = True


class Site:
    """Its agents were told of term 1."""

    def __init__(self, agent_count=1):
        self.now_s, self.received, self.closed_names, self._uplink = START_S, [], [], []
        self.set_count = 0
        self.table = AgentTable(self._uplink.append, lambda: self.now_s)
        self.link = TableLink(self.send, lambda: None, self)
        self.agents = [Agent(index) for index in range(agent_count)]
        self.send(AUTHORITY)
        for agent in self.agents:
            self.table.handle_agent_message(agent, HELLO)
        self.send_terms(LeaderAnnouncement(1))
        self.transfer_frames()
        for agent in self.agents:
            agent.messages.clear()

    def handle_message(self, connection, message):
        assert message == HELLO

    def handle_agent_messages(self, names, message, expired_epoch, variants):
        self.set_count += 1
        for report, group in itertools.groupby(names, lambda name: variants.get(name, message)):
            self.received.append((list(group), report, expired_epoch))

    def handle_heartbeats(self, names, term):
        self.received += [(names, "heartbeat", term)] if names else []

    def handle_close(self, connection):
        self.closed_names.append(connection.peer.name)

    def send(self, message):
        self.table.handle_replica_message(
            msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=ToTable)
        )

    def send_terms(self, message, *fields):
        self.send(SetTerms(message, list(range(len(self.agents))), *fields))

    def transfer_frames(self, *, has_heartbeats=False):
        self.table.flush_heartbeats() if has_heartbeats else self.table.flush_reports()
        for message in msgspec.msgpack.decode(msgspec.msgpack.encode(self._uplink), type=list[FromTable]):
            self.link.handle_message(message)
        self._uplink.clear()

    def send_reports(self, *reports):
        """Each agent sends each of `reports`."""
        for report in reports:
            for agent in self.agents:
                self.table.handle_agent_message(agent, report)
            self.transfer_frames()

    def list_reports(self):
        return [report for _, report, _ in self.received]


def create_rank_terms(command, node_count):
    rank_command = RankCommand(
        command, OFFSET_S + 15, "/logs/", node_count=node_count, granted_at_s=OFFSET_S + 9
    )
    grant = Grant(8, 0, "", "job:a", "user", OFFSET_S + 70, rank_command=rank_command)
    fields = [(f"boot{rank}", b"", rank, OFFSET_S + 22) for rank in range(node_count)]
    return grant, fields, {rank: f"host{rank}:2" for rank in range(node_count)}, ".log"


def test_equal_reports_form_one_set_whatever_the_agents_clocks():
    site = Site(4)
    for index, agent in enumerate(site.agents):
        site.table.handle_agent_message(agent, replace(REPORT, clock_s=index, exit_code=index // 3))
    site.transfer_frames()
    assert [(names, report.exit_code) for names, report, _ in site.received] == [
        (["node0", "node1", "node2"], 0),
        (["node3"], 1),
    ]


@pytest.mark.parametrize(("field_name", "set_count"), [("log_bytes", 1), ("exit_code", 1), ("epoch", 20)])
def test_reports_that_differ_only_in_a_nodes_own_fields_form_one_set(field_name, set_count):
    site = Site(20)
    for index, agent in enumerate(site.agents):
        site.table.handle_agent_message(agent, replace(REPORT, **{field_name: index}))
    site.transfer_frames()
    assert [getattr(report, field_name) for report in site.list_reports()] == list(range(20))
    assert site.set_count == set_count


def test_table_reports_an_unacknowledged_probe():
    site, probe = Site(), Probe(nonce=5.0, ack_timeout_s=0.1)
    site.link.agents[0].send_probe(probe)
    assert site.agents[0].watched_probe == probe
    site.send_reports(ProbeUnacknowledged(5.0))
    assert site.list_reports() == [ProbeUnacknowledged(5.0)]


def test_unchanged_report_waits_and_arrives_once_as_a_heartbeat():
    site = Site()
    site.send_reports(REPORT, HEARTBEAT)
    assert site.list_reports() == [SHARED_REPORT]
    for _ in range(2):  # A heartbeat is never repeated, so a silent agent times out.
        site.transfer_frames(has_heartbeats=True)
        assert site.list_reports() == [SHARED_REPORT, "heartbeat"]


@pytest.mark.parametrize(
    "field", sorted({*NodeReport.__struct_fields__} - {"clock_s", "lease_until_s", "term"})
)
def test_change_of_any_other_field_is_forwarded_at_once(field):
    value = CHANGED_FIELDS.get(field) or CHANGED_VALUES[type(getattr(REPORT, field))]
    site = Site()
    site.send_reports(REPORT, replace(HEARTBEAT, **{field: value}))
    clock_s = HEARTBEAT.clock_s if field.endswith("_at_s") else 0.0
    assert site.list_reports() == [SHARED_REPORT, replace(SHARED_REPORT, clock_s=clock_s, **{field: value})]


@pytest.mark.parametrize(
    ("message", "has_answer"),
    [(Probe(), True), (LeaderAnnouncement(1), True), (Revoke(6, 0, 0), True), (RenewNode(7, 140.0), False)],
)
def test_unchanged_answer_is_forwarded_at_once(message, has_answer):
    site = Site()
    site.send_reports(REPORT)
    site.send_terms(message)
    site.send_reports(HEARTBEAT)
    assert site.list_reports() == [SHARED_REPORT] * (1 + has_answer)


@pytest.mark.parametrize("announced_term", [1, 2])
def test_report_counts_only_for_the_present_term_and_after_its_announcement(announced_term):
    site = Site()
    site.send(replace(AUTHORITY, term=2))
    if announced_term == 2:
        site.send_terms(LeaderAnnouncement(2))
    site.send_reports(REPORT, replace(REPORT, term=2, epoch=8), REPORT)
    site.transfer_frames(has_heartbeats=True)
    assert site.list_reports() == [replace(SHARED_REPORT, term=2, epoch=8)] * (announced_term == 2)


@pytest.mark.parametrize("unsent_report", [HEARTBEAT, replace(REPORT, epoch=8)], ids=["heartbeat", "change"])
def test_unsent_report_does_not_count_for_the_next_term(unsent_report):
    site = Site()
    site.send_reports(REPORT)
    site.table.handle_agent_message(site.agents[0], unsent_report)
    site.send(replace(AUTHORITY, term=2))
    site.transfer_frames(has_heartbeats=True)
    assert site.list_reports() == [SHARED_REPORT]


@pytest.mark.parametrize(
    ("probe", "has_heartbeat"), [(Probe(), False), (Probe(ProgramQuery(1, "user", "true", "/", None)), True)]
)
def test_earlier_heartbeat_does_not_answer_a_probe(probe, has_heartbeat):
    """`REPORT` has no nonce, so the leader could not tell that its heartbeat precedes the probe."""
    site = Site()
    site.send_reports(REPORT, HEARTBEAT)
    site.send_terms(probe)
    site.transfer_frames(has_heartbeats=True)
    assert site.list_reports() == [SHARED_REPORT] + ["heartbeat"] * has_heartbeat


@pytest.mark.parametrize("seed", range(10))
def test_replica_receives_a_subsequence_that_ends_with_the_last_report(seed):
    generator, site = random.Random(seed), Site(3)
    sent = {agent.peer.name: [] for agent in site.agents}
    for index in range(500):
        agent, epoch = generator.choice(site.agents), int(generator.random() < 0.2)
        sent[agent.peer.name].append(epoch)
        site.table.handle_agent_message(agent, replace(REPORT, epoch=epoch, clock_s=index))
        if generator.random() < 0.3:
            site.transfer_frames(has_heartbeats=generator.random() < 0.5)
    site.transfer_frames(has_heartbeats=True)
    for name, sent_epochs in sent.items():
        epochs = []
        for report in (report for names, report, _ in site.received if name in names):
            epochs.append(epochs[-1] if report == "heartbeat" else report.epoch)
        remaining_epochs = iter(sent_epochs)
        assert all(epoch in remaining_epochs for epoch in epochs) and epochs[-1] == sent_epochs[-1]


def test_each_agent_gets_its_own_grant_with_times_that_a_delay_only_shortens():
    site = Site(2)
    for agent, clock_s in zip(site.agents, (100.0, 500.0), strict=True):
        site.table.handle_agent_message(agent, replace(REPORT, clock_s=clock_s))
    site.send_terms(*create_rank_terms(Command(("true",)), 2))
    site.now_s += 2
    site.table.send_next_slice()
    for rank, clock_s in enumerate((100.0, 500.0)):
        [grant] = site.agents[rank].messages
        command = grant.rank_command
        assert (grant.boot_id, command.rank, command.output_path) == (
            f"boot{rank}",
            rank,
            f"/logs/{rank}.log",
        )
        assert command.peer_addresses[1 - rank] == f"host{1 - rank}:2"
        times_s = (command.granted_at_s, command.start_by_s, command.valid_until_s, grant.end_by_s)
        for time_s, delay_s in zip(times_s, (-1, 5, 12, 60), strict=True):
            assert clock_s + delay_s - 0.1 < time_s <= clock_s + delay_s


@pytest.mark.parametrize(("clock_s", "expected_epoch"), [(111.0, 0), (113.0, 8)])
def test_leader_learns_that_an_agent_will_ignore_its_grant(clock_s, expected_epoch):
    site = Site()
    site.send_reports(REPORT)
    site.send_terms(*create_rank_terms(Command(("true",)), 1))
    site.table.send_next_slice()
    site.send_reports(HEARTBEAT, replace(HEARTBEAT, clock_s=clock_s))
    assert site.received[-1][2] == expected_epoch


def test_agent_without_a_clock_reading_gets_no_terms():
    site = Site()
    site.send_terms(Revoke(8, OFFSET_S, OFFSET_S))
    assert site.agents[0].messages == []


def list_renewals(site):
    return [message for message in site.agents[0].messages if isinstance(message, RenewNode)]


@pytest.mark.parametrize(
    "message", [RenewNode(7, math.inf), Grant(7, 1, "", "pilot:a", "user", 0.0, lease_until_s=0.0)]
)
def test_lease_is_renewed_only_after_the_leader_has_confirmed_its_epoch(message):
    site = Site()
    site.send_reports(EXPIRING_REPORT)
    assert list_renewals(site) == []
    site.send_terms(message, [("boot", b"", 0, math.inf)])
    site.send_reports(HEARTBEAT, replace(EXPIRING_REPORT, epoch=6), replace(EXPIRING_REPORT, clock_s=111.0))
    assert list_renewals(site)[-1] == RenewNode(7, 111.0 + LEASE_S)
    assert len(list_renewals(site)) == 1 + isinstance(message, RenewNode)


@pytest.mark.parametrize("cause", ["expired authority", "resignation", "new term", "queued Revoke"])
def test_renewals_end(cause, monkeypatch):
    monkeypatch.setattr(table, "MAX_SLICE_AGENT_COUNT", 1)
    site, term = Site(2), 1
    site.send_reports(REPORT)
    site.send_terms(RenewNode(7, math.inf))
    if cause == "expired authority":
        site.now_s += 3
    elif cause == "resignation":
        site.send(NO_AUTHORITY)
    elif cause == "new term":
        site.send(replace(AUTHORITY, term=(term := 2)))
        site.send_terms(LeaderAnnouncement(2))
    else:
        site.send_terms(Revoke(8, OFFSET_S, OFFSET_S))
        assert site.table.has_unsent_terms
    site.send_reports(replace(EXPIRING_REPORT, term=term))
    assert list_renewals(site) == []


def test_announcement_is_repeated_with_the_agents_clock_and_then_periodically():
    site = Site()
    site.send(AUTHORITY)
    site.send_reports(REPORT)
    for elapsed_s in (0.0, 1.0, ANNOUNCEMENT_INTERVAL_S):
        site.now_s = START_S + elapsed_s
        site.send(replace(AUTHORITY, end_time_s=math.inf))
    first, second = site.agents[0].messages
    assert first == LeaderAnnouncement(1, OFFSET_S + START_S, REPORT.clock_s)
    assert second.cluster_time_s == first.cluster_time_s + ANNOUNCEMENT_INTERVAL_S


def test_closed_connection_delivers_nothing_and_ends_once():
    site = Site(2)
    site.link.agents[0].close()
    site.send_reports(REPORT, HEARTBEAT)
    site.transfer_frames(has_heartbeats=True)
    assert site.agents[0].is_closed and [names for names, _, _ in site.received] == [["node1"]] * 2
    site.table.handle_close(0)
    site.transfer_frames()
    site.link.remove_agents()
    assert site.closed_names == ["node0", "node1"]


def test_last_report_precedes_the_end_of_its_connection():
    site = Site()
    site.table.handle_agent_message(site.agents[0], REPORT)
    site.table.handle_close(0)
    site.transfer_frames()
    assert (site.list_reports(), site.closed_names) == ([SHARED_REPORT], ["node0"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a launch has no back-pressure")
def test_large_launch_waits_for_the_network():
    """Otherwise all its bytes compete with the leader's commits at once."""
    site = Site(20)
    site.send_reports(REPORT)
    for agent in site.agents:
        agent.is_writing_paused = True
    site.send_terms(*create_rank_terms(Command(("x" * (table.MAX_SLICE_BYTES // 4),)), 20))
    for _ in site.agents:
        site.table.send_next_slice()
    assert not all(agent.messages for agent in site.agents)


@pytest.mark.parametrize("argument_length", [1, table.MAX_SLICE_BYTES // 4])
def test_large_launch_does_not_delay_later_messages(argument_length, monkeypatch):
    monkeypatch.setattr(table, "MAX_SLICE_AGENT_COUNT", 4 if argument_length == 1 else 500)
    site = Site(20)
    site.send_reports(REPORT)
    site.send_terms(*create_rank_terms(Command(("x" * argument_length,)), 20))
    site.table.send_next_slice()
    assert sum(len(agent.messages) for agent in site.agents) == 4
    grant, fields, *others = create_rank_terms(Command(("true",)), 1)
    site.send(SetTerms(replace(grant, epoch=9), [18], fields, *others))
    site.send(SetTerms(Revoke(9, OFFSET_S, OFFSET_S), [19]))
    while site.table.has_unsent_terms:
        site.table.send_next_slice()
    assert [[message.epoch for message in agent.messages] for agent in site.agents] == [[8]] * 18 + [
        [9, 8]
    ] * 2
