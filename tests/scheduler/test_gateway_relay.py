"""Both ends of a gateway's link, joined by the wire encoding."""

import asyncio
import random
import time
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import (
    Grant,
    NodeReport,
    PendingExit,
    Probe,
    ProbeUnacknowledged,
    ProgramQuery,
    RankCommand,
    RenewNode,
    Revoke,
    RevokedLog,
)
from nodelease.scheduler.service.gateways import process
from nodelease.scheduler.service.gateways.messages import (
    GatewaySettings,
    GatewayStatus,
    GatewayToReplica,
    GrantCommand,
    ReplicaToGateway,
    SetCommand,
    ToAgent,
)
from nodelease.scheduler.service.gateways.relay import GatewayEnd, ReplicaEnd
from nodelease.transport.tls import Identity

REPORT = NodeReport(7, "owned", 100.0, lease_until_s=130.0, term=1)
HEARTBEAT = replace(REPORT, clock_s=104.0, lease_until_s=134.0)
CHANGED_VALUES = {bool: True, int: 9, float: 9.5, str: "text", type(None): 9}
CHANGED_FIELDS = {
    "state": "ended",
    "end_reason": "end_time",
    "revoked_logs": (RevokedLog(1, True, ""),),
    "pending_exit": PendingExit(0, ""),
}


class QueueConnection:
    def __init__(self, serial_number=0):
        self.peer, self.serial_number = Identity("agent", f"node{serial_number}"), serial_number
        self.created_at_s = 0.0
        self.queue, self.is_closed = {}, False

    def send(self, message, collapse_key=None):
        self.queue.pop(collapse_key, None)
        self.queue[collapse_key or object()] = message

    def send_probe(self, probe):
        self.watched_probe = probe

    def flush(self):
        pass

    def close(self):
        self.is_closed = True

    def take_frame(self):
        queue, self.queue = self.queue, {}
        return msgspec.msgpack.encode(list(queue.values()))


class Relay:
    def __init__(self, agent_count=1):
        self.received, self.closed_names = [], []
        self.uplink, self.downlink = QueueConnection(), QueueConnection()
        self.gateway, self.replica = GatewayEnd(self.uplink), ReplicaEnd(self.downlink, self)
        self.agents = [QueueConnection(index) for index in range(agent_count)]
        for agent in self.agents:
            self.gateway.handle_open(agent)
        self.transfer_frames()

    def handle_message(self, connection, message):
        self.received.append((connection.serial_number, replace(message)))

    def handle_heartbeats(self, heartbeats):
        for connection, report in heartbeats:
            self.handle_message(connection, report)

    def handle_close(self, connection):
        self.closed_names.append(connection.peer.name)

    def transfer_frames(self, *, has_status=False):
        """Return the size of the frame to the gateway."""
        frame = self.downlink.take_frame()
        for message in msgspec.msgpack.decode(frame, type=list[ReplicaToGateway]):
            self.gateway.handle_replica_message(message)
        if has_status:
            self.uplink.send(GatewayStatus(self.gateway.take_heartbeats(), False))
        for message in msgspec.msgpack.decode(self.uplink.take_frame(), type=list[GatewayToReplica]):
            self.replica.handle_gateway_message(message)
        return len(frame)

    def send_report(self, report):
        self.gateway.handle_agent_message(self.agents[0], replace(report))
        self.transfer_frames()

    def list_reports(self):
        return [report for _, report in self.received]


def test_gateway_reports_an_unacknowledged_probe():
    relay, probe = Relay(), Probe(nonce=5.0, ack_timeout_s=0.1)
    relay.replica.agents[0].send_probe(probe)
    relay.transfer_frames()
    assert relay.agents[0].watched_probe == probe
    relay.send_report(ProbeUnacknowledged(5.0))
    assert relay.list_reports() == [ProbeUnacknowledged(5.0)]


def test_unchanged_report_waits_for_the_status_and_arrives_whole():
    relay = Relay()
    relay.send_report(REPORT)
    relay.send_report(HEARTBEAT)
    assert relay.list_reports() == [REPORT]
    for _ in range(2):  # A status never repeats a heartbeat, so a silent agent times out.
        relay.transfer_frames(has_status=True)
        assert relay.list_reports() == [REPORT, HEARTBEAT]


@pytest.mark.parametrize("field", sorted({*NodeReport.__struct_fields__} - {"clock_s", "lease_until_s"}))
def test_change_of_any_other_field_is_forwarded_at_once(field):
    value = CHANGED_FIELDS.get(field) or CHANGED_VALUES[type(getattr(REPORT, field))]
    relay, changed = Relay(), replace(HEARTBEAT, **{field: value})
    relay.send_report(REPORT)
    relay.send_report(changed)
    assert relay.list_reports() == [REPORT, changed]


@pytest.mark.parametrize(
    ("message", "has_answer"),
    [(Probe(), True), (LeaderAnnouncement(1), True), (Revoke(6, 0, 0), True), (RenewNode(7, 140.0), False)],
)
def test_unchanged_answer_is_forwarded_at_once(message, has_answer):
    relay = Relay()
    relay.send_report(REPORT)
    relay.replica.agents[0].send(message)
    relay.transfer_frames()
    relay.send_report(HEARTBEAT)
    assert list(relay.agents[0].queue.values()) == [message]
    assert relay.list_reports() == [REPORT, HEARTBEAT][: 1 + has_answer]


@pytest.mark.parametrize(
    ("probe", "expected_reports"),
    [(Probe(), [REPORT]), (Probe(ProgramQuery(1, "user", "true", "/", None)), [REPORT, HEARTBEAT])],
)
def test_earlier_heartbeat_does_not_answer_a_probe(probe, expected_reports):
    relay = Relay()
    relay.send_report(REPORT)
    relay.send_report(HEARTBEAT)
    relay.replica.agents[0].send(probe)
    relay.transfer_frames(has_status=True)
    assert relay.list_reports() == expected_reports


@pytest.mark.parametrize("seed", range(10))
def test_replica_receives_a_subsequence_that_ends_with_the_last_report(seed):
    generator, relay = random.Random(seed), Relay(3)
    sent = [[], [], []]
    for index in range(500):
        agent = generator.choice(relay.agents)
        report = NodeReport(int(generator.random() < 0.2), "owned", index, lease_until_s=generator.random())
        sent[agent.serial_number].append(replace(report))
        relay.gateway.handle_agent_message(agent, report)
        if generator.random() < 0.3:
            relay.transfer_frames(has_status=generator.random() < 0.5)
    relay.transfer_frames(has_status=True)
    for serial_number, reports in enumerate(sent):
        received = [report for number, report in relay.received if number == serial_number]
        remaining = iter(reports)
        assert all(report in remaining for report in received)
        assert received[-1] == reports[-1]


def test_command_crosses_the_link_once_for_each_run():
    relay, commands = Relay(20), [Command((letter * 10_000,)) for letter in "ab"]
    grants = [
        Grant(
            1, 0, "boot", "urgent:a", "user", 9.0, rank_command=RankCommand(commands[i // 10], 1.0, "/o", i)
        )
        for i in range(20)
    ]
    for index, grant in enumerate(grants):
        relay.replica.agents[index].send(grant)
    assert relay.transfer_frames() < 25_000
    assert [message for agent in relay.agents for message in agent.queue.values()] == grants


def test_closed_connection_delivers_nothing_and_ends_once():
    relay = Relay(2)
    relay.send_report(REPORT)
    relay.gateway.handle_agent_message(relay.agents[0], HEARTBEAT)
    relay.replica.agents[0].close()
    relay.transfer_frames(has_status=True)
    relay.send_report(replace(REPORT, epoch=8))
    assert [agent.is_closed for agent in relay.agents] == [True, False]
    relay.gateway.handle_close(0)
    relay.transfer_frames()
    relay.replica.remove_agents()
    assert (relay.list_reports(), relay.closed_names) == ([REPORT], ["node0", "node1"])


def test_large_launch_does_not_delay_a_later_revoke(monkeypatch):
    monkeypatch.setattr(process, "create_context", Mock())
    monkeypatch.setattr(process, "GRANT_SLICE_S", 0.001)
    commands = [Command((name,)) for name in ("first", "second")]
    grant = Grant(1, 1, "boot", "job:a", "user", 100.0, rank_command=RankCommand(Command(()), 50.0, ""))
    revoke, sent_messages = Revoke(7, 0.0, 0.0), []

    def send_slowly(message):
        sent_messages.append(message)
        time.sleep(0.002)

    async def relay_messages():
        gateway = process.Gateway(GatewaySettings("gateway1", "scheduler1", 0, "", 1, 0, 0))
        gateway._end.handle_open(Mock(serial_number=1, send=send_slowly))
        for command in commands:
            for message in [SetCommand(command, ""), *[GrantCommand(1, grant)] * 50]:
                gateway._handle_replica_message(None, message)
        gateway._handle_replica_message(None, ToAgent(1, revoke))
        while len(sent_messages) < 101:
            await asyncio.sleep(0)

    asyncio.run(asyncio.wait_for(relay_messages(), 60))
    assert sent_messages.index(revoke) <= 1
    sent_messages.remove(revoke)
    assert Counter(message.rank_command.command.argv for message in sent_messages) == {
        ("first",): 50,
        ("second",): 50,
    }
