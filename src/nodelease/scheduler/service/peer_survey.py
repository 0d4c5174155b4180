"""Counts the agents and service hosts that a replica reaches, from TCP's acknowledgements.

The kernel of a slow or stopped peer acknowledges, and a machine that is down or cut off does not.
"""

import heapq
import math
import zlib

from nodelease.protocol.message import LeaderAnnouncement
from nodelease.protocol.node import Probe
from nodelease.scheduler.leadership.reports import PeerCounts
from nodelease.scheduler.service.peers import Peers
from nodelease.transport.connection import PeerConnection

SAMPLE_AGENT_COUNT = 16
MIN_KEPT_SAMPLE_AGENT_COUNT = 2000  # Hashing 100,000 names takes 25 ms.
SAMPLE_LIFETIME_S = 60.0
ACK_TIMEOUT_S = 0.25  # It covers a retransmission.
FIRST_ANSWER_ACK_TIMEOUT_S = 0.08  # It covers a delayed acknowledgement.
FORWARDING_DELAY_S = 0.02  # Of a gateway's results.
NONCE = -1.0  # Unlike the leader's nonces, it is negative.
IGNORED_MESSAGE = LeaderAnnouncement(term=-1)


class PeerSurvey:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._has_sent_data = False  # In the latest survey.
        self._sample: list[str] = []
        self._sampled_at_s = -math.inf
        self._agents: list[PeerConnection] = []  # Those that were probed, as are the next.
        self._service_hosts: list[PeerConnection] = []

    def send_probes(self, now_s: float, *, is_keepalive: bool) -> float:
        """Return the delay in seconds until `count_peers`. A service host always gets a keepalive.

        A follower's first answer to a stalled request has a short timeout, so that it arrives before the
        leader's own survey ends. A count that is too low only delays the failover until the next answer.
        """
        peers = self._peers
        is_first_answer = peers.leader is None and not is_keepalive and not self._has_sent_data
        ack_timeout_s = FIRST_ANSWER_ACK_TIMEOUT_S if is_first_answer else ACK_TIMEOUT_S
        self._has_sent_data = not is_keepalive
        self._agents, self._service_hosts = self._select_agents(now_s), peers.list_service_hosts()
        if peers.leader is not None:  # A host that only sends to it is never silent, so it gets no keepalive.
            for host in self._service_hosts:
                host.send(IGNORED_MESSAGE)
        for connections, uses_keepalive in ((self._agents, is_keepalive), (self._service_hosts, True)):
            for connection in connections:
                connection.send_probe(
                    Probe(nonce=NONCE, ack_timeout_s=ack_timeout_s, is_keepalive=uses_keepalive)
                )
        return ack_timeout_s + FORWARDING_DELAY_S

    def count_peers(self) -> PeerCounts:
        """A failure that is reported too late, as by a busy gateway, counts in the next survey."""
        peers = self._peers
        failed, peers.unacknowledged_connections = peers.unacknowledged_connections, set()
        agents = [agent for agent in self._agents if peers.get_agent(agent.peer.name) is agent]
        reached_fraction = len(set(agents) - failed) / max(1, len(agents))
        hosts = set(self._service_hosts).intersection(peers.list_service_hosts())
        return PeerCounts(round(reached_fraction * len(peers.agent_names)), len(hosts - failed))

    def _select_agents(self, now_s: float) -> list[PeerConnection]:
        """Each replica selects the same agents, so that a fault of many nodes looks alike to all."""
        names = self._peers.agent_names
        if (
            len(names) < MIN_KEPT_SAMPLE_AGENT_COUNT
            or now_s > self._sampled_at_s + SAMPLE_LIFETIME_S
            or 2 * sum(name in names for name in self._sample) < SAMPLE_AGENT_COUNT
        ):
            self._sample = heapq.nsmallest(SAMPLE_AGENT_COUNT, names, lambda name: zlib.crc32(name.encode()))
            self._sampled_at_s = now_s
        return [agent for name in self._sample if (agent := self._peers.get_agent(name))]
