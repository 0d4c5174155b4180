"""What is true in a simulated cluster. The driver writes it, and the checks read it.

It comes from the traffic, the messages that agents and pilots have received, and what a client sees.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from nodelease.protocol.resources import JobSpec, PilotSpec, ReservationSpec, UrgentSpec
from nodelease.simulation.model_agent import ModelAgent
from tests.planner.traffic import START_TIME_S, NodeModel

WINDOW_LEAD_S = 4.5  # A pilot's notice and `return_margin_s` precede a maintenance window.
FAST_EXIT_S = 0.2  # A node with a longer `exit_duration_s` is slow.


class Node:
    def __init__(self, model: NodeModel, return_margin_s):
        self.name, self.description, self.model = model.name, model.description, model
        self.is_slow = model.exit_duration_s > FAST_EXIT_S
        self.is_drained = False
        self.windows = []  # Of its maintenance, with their stated times.
        self.fault = None  # "silent", "disconnected" or "rebooted"; the node then gets no messages.
        self.fault_time_s = self.repair_time_s = -math.inf
        self.timer_s = math.inf
        self.has_lost_command = False  # It runs on until its end, although its run has failed.
        self.has_reported_estimate = False  # In its latest report.
        self._return_margin_s = return_margin_s
        self._boot_count = 0
        self.start_agent()

    def start_agent(self):
        self._boot_count += 1
        self.has_lost_command = self.is_preemptible = self.is_urgent = False
        self.request = (
            None  # The granted request for which its pilot has it. `is_urgent` includes pending ones.
        )
        self.agent = ModelAgent(
            self.description,
            f"boot{self._boot_count}",
            exit_duration_s=self.model.exit_duration_s,
            return_margin_s=self._return_margin_s,
            ignores_signal=self.model.ignores_signal,
            states_exit_estimate=self.model.states_exit_estimate,
        )

    @property
    def is_usable(self):
        return self.fault is None and not self.is_drained

    @property
    def is_firmly_held(self):
        """True for the node of a loan, of an urgent pilot, or of a command that is not preemptible."""
        agent = self.agent
        return self.has_lost_command or (
            not agent.is_revoked
            and (agent.grant.is_loan or self.is_urgent or not (agent.grant.queue_id or self.is_preemptible))
        )

    def has_window(self, start_time_s, end_time_s=math.inf):
        return any(w.start_time <= end_time_s and start_time_s < w.end_time for w in self.windows)

    def is_closed(self, time_s, duration_s=0.0):
        """Return whether a maintenance window may keep a new owner from it."""
        return self.has_window(time_s - 0.1, time_s + duration_s + WINDOW_LEAD_S)

    def matches(self, spec):
        description = self.description
        return (
            spec.labels.items() <= description.labels.items()
            and description.gpus >= getattr(spec, "gpus", 0)
            and description.memory_mb >= getattr(spec, "memory_mb", 0)
        )


@dataclass(eq=False)
class Entry:
    """An urgent request, a job or a pilot."""

    owner: str
    spec: UrgentSpec | JobSpec | PilotSpec
    user: str
    submit_time_s: float
    matching_nodes: list[Node]
    run_time_s: float = math.inf  # Until the command exits by itself.
    resource: object = None  # The latest that a client saw.
    # Of a request for a pilot. Its `spec` and `resource` have only the nodes that the pilot lacks.
    pilot: "Entry | None" = None
    total_count: int = 0
    resize: object = None
    lost_names: tuple[str, ...] = ()  # The firm nodes that a resize replaces.
    is_cancelled: bool = False
    is_cancelled_after_end: bool = False  # That ends only the commands on the nodes that the run has lost.

    def __post_init__(self):
        self.kind, _, self.name = self.owner.partition(":")
        if self.kind == "urgent":
            self.earliest_start_s = self.submit_time_s + self.spec.start_after_s
            self.deadline_s = self.submit_time_s + self.spec.deadline_s
            self.min_node_count = self.spec.min_nodes or self.spec.nodes

    @property
    def is_waiting(self):
        return self.resource is None or self.resource.state in ("queued", "starting")

    @property
    def is_running(self):
        return self.resource is not None and self.resource.state == "running"


@dataclass(eq=False)
class Reservation:
    spec: ReservationSpec
    matching_nodes: list[Node]

    @property
    def end_time_s(self):
        return self.spec.start_time + self.spec.duration_s


@dataclass
class State:
    config: object
    nodes: dict[str, Node]
    now_s: float = START_TIME_S
    entries: dict[str, Entry] = field(default_factory=dict)  # By owner.
    pending_requests: list[Entry] = field(default_factory=list)
    queue: list[Entry] = field(default_factory=list)  # Waiting jobs and pilots, by priority and then by age.
    pilots: dict[str, object] = field(default_factory=dict)  # The `ModelPilot` of each owner.
    reservations: list[Reservation] = field(default_factory=list)
    yielding_owners: set[str] = field(default_factory=set)  # Preempted jobs whose ranks have not all ended.
    # The latest time of each kind of change that the scheduler cannot predict.
    change_times_s: dict[str, float] = field(default_factory=lambda: defaultdict(lambda: -math.inf))
    counts: Counter = field(default_factory=Counter)
    violations: dict[str, str] = field(default_factory=dict)  # The first of each check.
    write_trace: object = None

    def trace(self, text):
        if self.write_trace:
            self.write_trace(f"{self.now_s:9.3f} {text}")

    def report_violation(self, check, detail):
        if check not in self.violations:
            self.violations[check] = f"at {self.now_s:.3f}: {detail}"
            self.trace(f"VIOLATION {check}: {detail}")

    def has_changed(self, kinds, since_s):
        return any(self.change_times_s[kind] >= since_s for kind in kinds)

    def list_matching_nodes(self, spec):
        return [node for node in self.nodes.values() if node.matches(spec)]

    def list_nodes_of(self, owner):
        return [node for node in self.nodes.values() if node.agent.owner == owner]

    def count_held_nodes(self, pilot):
        """Agents learn of a commit before pilots do, unless they have a fault."""
        return sum(
            node.name in pilot.tasks if node.fault else node.agent.owner == pilot.entry.owner
            for node in self.nodes.values()
        )

    def list_idle_nodes(self):
        return [
            n
            for n in self.nodes.values()
            if n.is_usable and n.agent.get_state(self.now_s) == "clean" and not n.is_closed(self.now_s)
        ]

    def list_running_pilots(self):
        return [pilot for pilot in self.pilots.values() if pilot.entry.is_running]

    def get_headroom(self):
        configured_count = self.config.policy.urgent_headroom_nodes
        return math.ceil(len(self.nodes) / 10) if configured_count is None else configured_count


def group_nodes(nodes, spec):
    """Return the sets of `nodes` from one of which all nodes of `spec` must come."""
    key = getattr(spec, "same_label", None)
    groups = defaultdict(list)
    for node in nodes:
        groups[key and node.description.labels[key]].append(node)
    return list(groups.values()) or [[]]
