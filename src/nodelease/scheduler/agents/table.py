"""The connections of some agents, without I/O: a replica, each of its gateways and the simulations run one.

It sends a set's terms to each agent on that agent's clock, folds equal reports into sets, and renews node
leases. It decides nothing about owners or silence: the leader learns of each report, if only as a heartbeat.
"""

import itertools
import math
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from nodelease.protocol.clock import PeerClock
from nodelease.protocol.launch import list_peer_indices
from nodelease.protocol.message import LeaderAnnouncement
from nodelease.protocol.node import AgentHello, Grant, NodeReport, Probe, RenewNode, Revoke
from nodelease.scheduler.agents.messages import (
    AgentClosed,
    AgentMessage,
    AgentOpened,
    Authority,
    CloseAgent,
    FromTable,
    GrantFields,
    Heartbeats,
    SetReport,
    SetTerms,
    ToTable,
    get_shared_fields,
)
from nodelease.transport.connection import PeerConnection

RENEWAL_FRACTION = 0.75  # A node lease is renewed when less than this fraction of it remains.
# The limits of one call of `send_next_slice`, so that a large launch delays no later message.
MAX_SLICE_AGENT_COUNT, MAX_SLICE_BYTES = 500, 16 * 2**20
MAX_REPORT_AGENT_COUNT = 500  # The leader applies one `SetReport` without a pause.
MAX_VARIANT_AGENT_COUNT = 8  # With more, a set of its own costs the leader less than a variant for each.
# In this time an agent's estimate of cluster time drifts by at most 0.12 s.
ANNOUNCEMENT_INTERVAL_S = 600.0
REPEATED_ANNOUNCEMENT_COUNT = 50  # For each `Authority`.

NO_AUTHORITY = Authority(-1, 0.0, -math.inf, 0.0)

_ENCODER = msgspec.msgpack.Encoder()


@dataclass(slots=True, eq=False)
class _Agent:
    connection: PeerConnection
    clock: PeerClock = field(default_factory=PeerClock)
    # The others are of the latest term that was announced to it.
    term: int | None = None
    report: NodeReport | None = None  # The latest, as it arrived.
    forwarded_report: NodeReport | None = None  # A repeat of it is a heartbeat.
    leased_epoch: int | None = None
    grant_validity: tuple[int, float] = (0, math.inf)  # The epoch and `valid_until_s` of a run's Grant.


class AgentTable:
    """The caller passes on what `flush_reports` and `flush_heartbeats` send, and calls `send_next_slice`."""

    def __init__(
        self, send_to_replica: Callable[[FromTable], None], read_clock_s: Callable[[], float]
    ) -> None:
        self._send_to_replica, self._read_clock_s = send_to_replica, read_clock_s
        self._authority = NO_AUTHORITY
        self._agents: dict[int, _Agent] = {}  # By serial number, as are the next four.
        self._reports: dict[int, tuple[NodeReport, int]] = {}  # Not yet forwarded, with `expired_epoch`.
        self._heartbeats: dict[int, None] = {}
        self._unanchored_agents: OrderedDict[int, None] = OrderedDict()  # Until they get a `peer_clock_s`.
        self._announced_times_s: OrderedDict[int, float] = OrderedDict()  # Of the others, the oldest first.
        self._answers: list[tuple[int, tuple[AgentMessage, int]]] = []  # Like `_reports`.
        self._unsent_terms: list[Iterator[int]] = []  # Each item sends one message, and is its size.

    @property
    def has_unsent_terms(self) -> bool:
        return bool(self._unsent_terms)

    @property
    def has_unsent_reports(self) -> bool:
        return bool(self._reports or self._answers)

    def handle_agent_message(self, connection: PeerConnection, message: AgentHello | AgentMessage) -> None:
        serial_number = connection.serial_number
        agent = self._agents.get(serial_number)
        if agent is None and isinstance(message, AgentHello):
            self._agents[serial_number] = _Agent(connection)
            self._send_to_replica(
                AgentOpened(serial_number, connection.peer.name, connection.created_at_s, message)
            )
        elif agent is None or isinstance(message, AgentHello):
            connection.close()
        elif not isinstance(message, NodeReport):
            self._answers.append((serial_number, (message, 0)))
        elif message.term == agent.term == self._authority.term:  # An earlier one may have a successor.
            self._apply_report(serial_number, agent, message)

    def handle_close(self, serial_number: int) -> None:
        self.flush_reports()  # The last one of a stopping agent can have an exit code.
        for index in (self._agents, self._heartbeats, self._unanchored_agents, self._announced_times_s):
            index.pop(serial_number, None)
        self._send_to_replica(AgentClosed(serial_number))

    def handle_replica_message(self, message: ToTable) -> None:
        if isinstance(message, Authority):
            if message.term != self._authority.term:
                self._reports, self._heartbeats, self._unsent_terms = {}, {}, []
                self._unanchored_agents, self._announced_times_s = OrderedDict(), OrderedDict()
            self._authority = message
            self._repeat_announcements()
        elif not isinstance(message, CloseAgent):
            self._apply_terms(message)
        elif agent := self._agents.get(message.serial_number):
            agent.connection.close()

    def flush_reports(self) -> None:
        """As in the agent's own queue, a report has replaced an unsent one."""
        items = [*self._reports.items(), *self._answers]
        self._reports, self._answers = {}, []
        reports: dict[bytes, SetReport] = {}
        for serial_number, (message, expired_epoch) in items:
            key = _ENCODER.encode((message, expired_epoch))
            if (report := reports.get(key)) is None:
                report = reports[key] = SetReport(message, [], expired_epoch)
            report.serial_numbers.append(serial_number)
        for report in _merge_reports(reports.values()):
            for index in range(0, len(report.serial_numbers), MAX_REPORT_AGENT_COUNT):
                part = report.serial_numbers[index : index + MAX_REPORT_AGENT_COUNT]
                variants = {number: report.variants[number] for number in part if number in report.variants}
                self._send_to_replica(SetReport(report.message, part, report.expired_epoch, variants))

    def flush_heartbeats(self) -> None:
        self.flush_reports()  # A heartbeat refers to the report that precedes it.
        if self._heartbeats:
            serial_numbers, self._heartbeats = list(self._heartbeats), {}
            self._send_to_replica(Heartbeats(self._authority.term, serial_numbers))

    def send_next_slice(self) -> None:
        """Send the newest terms first. A late message is harmless."""
        agent_count = byte_count = 0
        while self._unsent_terms and agent_count < MAX_SLICE_AGENT_COUNT and byte_count < MAX_SLICE_BYTES:
            if (message_bytes := next(self._unsent_terms[-1], None)) is None:
                self._unsent_terms.pop()
            else:
                agent_count, byte_count = agent_count + 1, byte_count + message_bytes

    def _apply_report(self, serial_number: int, agent: _Agent, report: NodeReport) -> None:
        now_s = self._read_clock_s()
        agent.report = report
        agent.clock.record_reading(report.clock_s, now_s)
        self._renew_lease(agent, now_s)
        has_agent_times = report.leave_at_s is not None or report.failed_at_s is not None
        shared_report = replace(
            report, clock_s=report.clock_s if has_agent_times else 0.0, lease_until_s=None
        )
        epoch, valid_until_s = agent.grant_validity
        is_expired = report.epoch < epoch and report.clock_s >= valid_until_s
        if shared_report == agent.forwarded_report and not is_expired:
            self._heartbeats[serial_number] = None
        else:
            agent.forwarded_report = shared_report
            self._heartbeats.pop(serial_number, None)
            self._reports[serial_number] = (shared_report, epoch if is_expired else 0)

    def _renew_lease(self, agent: _Agent, now_s: float) -> None:
        """The lease counts from a reading that precedes `now_s`, so no later pause extends it."""
        report, authority = agent.report, self._authority
        if (
            report is not None
            and report.epoch == agent.leased_epoch
            and report.state == "owned"
            and report.lease_until_s is not None
            and report.lease_until_s - report.clock_s < RENEWAL_FRACTION * authority.node_lease_s
            and now_s + authority.clock_offset_s < authority.end_time_s
        ):
            agent.connection.send(RenewNode(report.epoch, report.clock_s + authority.node_lease_s))

    def _apply_terms(self, terms: SetTerms[int]) -> None:
        message = terms.message
        if isinstance(message, LeaderAnnouncement):
            now_s = self._read_clock_s()  # One nonce, so that the answers form a set.
            for serial_number in filter(self._agents.__contains__, terms.agents):
                self._announce_term(serial_number, now_s)
            return
        if not isinstance(message, Probe):  # Now, because an `Authority` may pass the queued messages.
            is_leased = not isinstance(message, Revoke) and message.lease_until_s is not None
            for agent in filter(None, map(self._get_reporting_agent, terms.agents)):
                agent.leased_epoch = message.epoch if is_leased else None
                if isinstance(message, RenewNode):
                    self._renew_lease(agent, self._read_clock_s())
        if isinstance(message, RenewNode):
            return
        sends = self._send_messages(terms, message)
        if len(terms.agents) > MAX_SLICE_AGENT_COUNT or (isinstance(message, Grant) and message.rank_command):
            self._unsent_terms.append(sends)
        else:
            for _ in sends:
                pass

    def _get_reporting_agent(self, serial_number: int) -> _Agent | None:
        """Terms for an earlier connection are dropped. The leader sends them again after the first report."""
        agent = self._agents.get(serial_number)
        return agent if agent and agent.report and agent.term == self._authority.term else None

    def _send_messages(self, terms: SetTerms[int], message: Grant | Revoke | Probe) -> Iterator[int]:
        message_bytes = len(_ENCODER.encode(message))
        # The probes of a `PeerSurvey` have a negative nonce.
        needs_report = not isinstance(message, Probe) or (
            message.program_query is None and message.nonce >= 0
        )
        get_agent = self._agents.get if isinstance(message, Probe) else self._get_reporting_agent
        for index, serial_number in enumerate(terms.agents):
            if (agent := get_agent(serial_number)) is None:
                continue
            connection = agent.connection
            if needs_report:
                agent.forwarded_report = None  # The leader waits for the answer, even for an unchanged one.
                self._heartbeats.pop(serial_number, None)
            if isinstance(message, Grant):
                connection.send(self._build_grant(agent, terms, message, terms.grants[index]))
            elif isinstance(message, Revoke):
                connection.send(self._build_revoke(agent, message))
            elif message.ack_timeout_s:
                connection.send_probe(message)
            else:
                connection.send(message)
            connection.flush()
            yield message_bytes

    def _build_revoke(self, agent: _Agent, revoke: Revoke) -> Revoke:
        convert_time, offset_s = agent.clock.convert_time, self._authority.clock_offset_s
        return replace(
            revoke,
            signal_at_s=convert_time(revoke.signal_at_s - offset_s),
            kill_at_s=convert_time(revoke.kill_at_s - offset_s),
        )

    def _build_grant(self, agent: _Agent, terms: SetTerms[int], grant: Grant, fields: GrantFields) -> Grant:
        convert_time, offset_s = agent.clock.convert_time, self._authority.clock_offset_s
        boot_id, credential, rank, valid_until_s = fields
        grant = replace(
            grant, boot_id=boot_id, credential=credential, end_by_s=convert_time(grant.end_by_s - offset_s)
        )
        if grant.lease_until_s is not None:
            grant.lease_until_s = convert_time(grant.lease_until_s - offset_s)
        if (command := grant.rank_command) is not None:
            agent.grant_validity = (grant.epoch, convert_time(valid_until_s - offset_s))
            peer_ranks = list_peer_indices(rank, command.node_count)
            grant.rank_command = replace(
                command,
                start_by_s=convert_time(command.start_by_s - offset_s),
                output_path=f"{command.output_path}{rank}{terms.output_suffix}",
                rank=rank,
                granted_at_s=convert_time((command.granted_at_s or 0.0) - offset_s),
                peer_addresses={peer_rank: terms.launch_addresses[peer_rank] for peer_rank in peer_ranks},
                valid_until_s=agent.grant_validity[1],
            )
        return grant

    def _announce_term(self, serial_number: int, now_s: float) -> None:
        agent, authority = self._agents[serial_number], self._authority
        if agent.term != authority.term:
            agent = self._agents[serial_number] = _Agent(agent.connection, agent.clock, authority.term)
        agent.forwarded_report, peer_clock_s = None, agent.clock.convert_time(now_s)
        self._announced_times_s.pop(serial_number, None)
        self._unanchored_agents.pop(serial_number, None)
        if is_anchored := peer_clock_s > -math.inf:
            self._announced_times_s[serial_number] = now_s
        else:
            self._unanchored_agents[serial_number] = None
        cluster_time_s = now_s + authority.clock_offset_s
        agent.connection.send(
            LeaderAnnouncement(authority.term, cluster_time_s, peer_clock_s if is_anchored else None)
        )

    def _repeat_announcements(self) -> None:
        now_s = self._read_clock_s()
        if now_s + self._authority.clock_offset_s >= self._authority.end_time_s:
            return
        for serial_number in list(itertools.islice(self._unanchored_agents, REPEATED_ANNOUNCEMENT_COUNT)):
            self._unanchored_agents.move_to_end(serial_number)
            if self._agents[serial_number].report is not None:
                self._announce_term(serial_number, now_s)
        oldest = list(itertools.islice(self._announced_times_s.items(), REPEATED_ANNOUNCEMENT_COUNT))
        for serial_number, announced_time_s in oldest:
            if now_s >= announced_time_s + ANNOUNCEMENT_INTERVAL_S:
                self._announce_term(serial_number, now_s)


def _merge_reports(reports: Iterable[SetReport]) -> Iterable[SetReport]:
    """Real commands differ in their usage and the sizes of their logs, so most equal sets have one agent."""
    merged_reports: dict[Hashable, SetReport] = {}
    for report in reports:
        message = report.message
        if not isinstance(message, NodeReport) or len(report.serial_numbers) > MAX_VARIANT_AGENT_COUNT:
            merged_reports[id(report)] = report
            continue
        first = merged_reports.setdefault((get_shared_fields(message), report.expired_epoch), report)
        if first is not report:
            first.serial_numbers += report.serial_numbers
            first.variants |= dict.fromkeys(report.serial_numbers, message)
    return merged_reports.values()
