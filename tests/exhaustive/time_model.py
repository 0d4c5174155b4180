"""Every short sequence of clock faults, restarts, outages and elections, over the real `ClusterClock`.

The error of an election is the new leader's cluster time minus what the previous leader's would be.

clock_error:    an election keeps `clock_id`, so that deadlines stay in force, but its error is too large.
clock_reversal: an election moves cluster time before the last stored heartbeat.
needless_reset: an election changes `clock_id`, which refuses open requests, although its replica has followed
                the leader or watched its election, or has a witness while every wall clock is right.
"""

from types import SimpleNamespace

from nodelease.protocol.message import ClockWitness
from nodelease.protocol.node import AgentHello
from nodelease.scheduler.service.cluster_time import TRACKING_INTERVAL_S, ClusterClock
from nodelease.store.election import Leadership
from tests.exhaustive.node import DESCRIPTION, TIMEOUTS
from tests.exhaustive.search import encode_values, require

MAX_FORWARD_ERROR_S = 1.2
MAX_BACKWARD_ERROR_S = TIMEOUTS.leader_timeout_s / 2  # The margin of a request from an earlier term.
COMMIT_LATENCY_S = 0.05
OUTAGE_S = 60.0
WALL_CLOCK_ERRORS_S = (-1.0, 1.0, 3.0, -3600.0, 3600.0)
WITNESS_WAIT_S = 2.5


class Time:
    now_s = 0.0


class Replica:
    def __init__(self, name, time):
        self.name, self.time = name, time
        self.wall_clock_error_s = 0.0
        self.boot_count = 0
        self.reboot()

    def reboot(self):
        self.boot_count, self.boot_time_s = self.boot_count + 1, self.time.now_s
        self.restart()

    def restart(self):
        self.clock = ClusterClock(f"{self.name}{self.boot_count}", self.read_clock_s, self.read_unix_time_s)
        self.has_agent = self.is_informed = self.is_warm = False

    def read_clock_s(self):
        return self.time.now_s - self.boot_time_s

    def read_unix_time_s(self):
        return 10_000 + self.time.now_s + self.wall_clock_error_s


class TimeModel:
    """At first replica a leads, b follows it, and an agent is connected to both."""

    def __init__(self):
        self.time = Time()
        self.replicas = {name: Replica(name, self.time) for name in "ab"}
        self.term, self.leader_name = 1, "a"
        self.has_wrong_wall_clock = False
        self.earlier_error_s = (
            0.0  # Of verified elections. A replica that has missed one may be that far ahead.
        )
        clock = self.replicas["a"].clock
        clock.start_term(Leadership(None, b"", 0.0, False))
        self._start_leading(clock)
        self.write_heartbeats(3)
        for name in self.replicas:
            self.connect_agent(name)

    def _start_leading(self, clock):
        self.clock_id, self.offset_s = clock.clock_id, clock.read_time_s() - self.time.now_s
        self._write_heartbeat(clock)

    def _write_heartbeat(self, clock):
        self.payload, self.payload_time_s = clock.encode_heartbeat(), self.time.now_s

    def get_key(self):
        values = [{**vars(self), "time": self.time.now_s, "replicas": None}]
        for replica in self.replicas.values():
            values.append({**vars(replica), "time": None, "clock": None})
            values.append([value for value in vars(replica.clock).values() if not callable(value)])
        return encode_values(values)

    def list_actions(self):
        actions = [("pass_outage",), ("restart_agent",)]
        if self.leader_name:
            actions += [("write_heartbeats", 1), ("write_heartbeats", 3)]
        for name, replica in self.replicas.items():
            actions += [
                ("elect_leader", name, False),
                ("elect_leader", name, True),
                ("restart_replica", name, False),
                ("restart_replica", name, True),
            ]
            if not replica.has_agent:
                actions.append(("connect_agent", name))
            if replica.wall_clock_error_s == 0:
                actions += [("step_wall_clock", name, error_s) for error_s in WALL_CLOCK_ERRORS_S]
        return actions

    def write_heartbeats(self, count):
        """The leader commits, the follower reads each heartbeat, and the agent gets an announcement."""
        for _ in range(count):
            self.time.now_s += TRACKING_INTERVAL_S - COMMIT_LATENCY_S
            self._write_heartbeat(self.replicas[self.leader_name].clock)
            self.time.now_s += COMMIT_LATENCY_S
            for name, replica in self.replicas.items():
                if name != self.leader_name:
                    replica.clock.track_heartbeat(self.payload)
                replica.is_informed |= count == 3
                replica.is_warm |= count == 3
        self.witness = (self.term, self.offset_s - COMMIT_LATENCY_S)

    def pass_outage(self):
        self.time.now_s += OUTAGE_S
        self.leader_name = None

    def restart_agent(self):
        self.witness = None

    def restart_replica(self, name, is_reboot):
        replica = self.replicas[name]
        replica.reboot() if is_reboot else replica.restart()
        if self.leader_name == name:
            self.leader_name = None

    def step_wall_clock(self, name, error_s):
        self.replicas[name].wall_clock_error_s, self.has_wrong_wall_clock = error_s, True

    def connect_agent(self, name):
        replica = self.replicas[name]
        witness = self.witness and ClockWitness(self.witness[0], self.time.now_s + self.witness[1])
        replica.clock.record_hello(AgentHello("boot", DESCRIPTION, witness), replica.clock.read_clock_s())
        replica.has_agent = True
        replica.is_informed |= witness is not None and witness.term >= self.clock_id

    def elect_leader(self, name, is_watched):
        """With `is_watched`, the other replica reads the store just before the claim and just after it."""
        replica = self.replicas[name]
        clock, observed_at_s = replica.clock, replica.read_clock_s()
        is_live = replica.is_informed and self.leader_name not in (None, name)
        is_live &= self.time.now_s - self.payload_time_s < TIMEOUTS.leader_timeout_s
        clock.track_heartbeat(self.payload)
        self.time.now_s += TIMEOUTS.leader_timeout_s
        if clock.needs_witness:
            self.time.now_s += WITNESS_WAIT_S if replica.has_agent else TIMEOUTS.node_lease_s
        watchers = [other for other in self.replicas.values() if is_watched and other is not replica]
        for other in watchers:
            other.clock.track_heartbeat(self.payload, other.read_clock_s())
        self.term, self.leader_name = self.term + 1, name
        clock.start_term(Leadership(SimpleNamespace(term=self.term), self.payload, observed_at_s, is_live))
        error_s = clock.read_time_s() - self.time.now_s - self.offset_s
        is_verified = clock.clock_id == self.clock_id
        is_monotonic = clock.read_time_s() >= self.payload_time_s + self.offset_s
        require(is_monotonic, "clock_reversal", f"{error_s=:.2f}")
        if is_verified:
            min_error_s = -MAX_BACKWARD_ERROR_S
            max_error_s = MAX_FORWARD_ERROR_S + self.earlier_error_s
            require(min_error_s <= error_s <= max_error_s, "clock_error", f"{error_s=:.2f}")
            self.earlier_error_s += abs(error_s)
        else:
            is_needless = replica.is_warm or (replica.is_informed and not self.has_wrong_wall_clock)
            require(not is_needless, "needless_reset", f"{error_s=:.2f}")
            for other in self.replicas.values():
                other.is_informed = other.is_warm = False
        self._start_leading(clock)
        for other in watchers:
            self.time.now_s += TRACKING_INTERVAL_S
            other.clock.track_heartbeat(self.payload)
            other.is_warm = True
        return "verified election" if is_verified else "unverified election"
