"""The cluster and the operations of one seed. They do not depend on what the scheduler does."""

import math
import random
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from nodelease.config import Policy
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeDescription
from nodelease.protocol.resources import (
    JobSpec,
    NodeSelection,
    PilotResize,
    PilotSpec,
    ReservationSpec,
    UrgentPilotSpec,
    UrgentResize,
    UrgentSpec,
)

# Each seed uses a random subset, so that most seeds are simple and some have every interaction.
FEATURES = (
    *("labels", "sizes", "same_label", "priorities", "immediate", "advance_notice", "min_nodes"),
    *("jobs", "loans", "headroom", "reservations", "drains", "resizes", "cancellations", "extensions"),
    *("failovers", "faults", "slow_nodes", "proposals", "slow_pilots"),
)
FIRST_POLICY_SEED = 10**9  # From it on, seeds also have maintenance windows, fair share and preferred labels.
FIRST_URGENT_WORK_SEED = 2 * 10**9  # From it on: urgent pilots, preemptible jobs and partial releases.
FIRST_DEFAULT_POLICY_SEED = 3 * 10**9  # From it on, every seed has fair share, as the default policy does.
START_TIME_S = 1000.0
SLOT_COUNT = 2
LARGE_MEMORY_MB = 4000
USERS = ("ann", "bob")
COMMAND = Command(("true",))


class NodeModel(NamedTuple):
    name: str
    description: NodeDescription
    exit_duration_s: float = 0.0
    ignores_signal: bool = False
    states_exit_estimate: bool = False


class PilotModel(NamedTuple):
    desired_node_count: int
    task_duration_s: float = math.inf  # An infinite task has no estimate.
    answer_delay_s: float = 0.0  # For offers. Infinite if the pilot ignores them.
    proposes: bool = False
    needs_gpus: bool = False


class Operation(NamedTuple):
    time_s: float
    name: str  # Of a method of `Driver`.
    arguments: tuple


@dataclass
class Traffic:
    nodes: list[NodeModel]
    policy: Policy
    operations: list[Operation]
    features: list[str] = field(default_factory=list)


def generate_traffic(seed, excluded_features=()):
    return _Generator(seed, excluded_features).generate_traffic()


class _Generator:
    def __init__(self, seed, excluded_features):
        self.random = random.Random(seed)
        self.has_urgent_work = seed >= FIRST_URGENT_WORK_SEED
        self.has_policies = seed >= FIRST_POLICY_SEED and not (self.has_urgent_work and seed % 4)
        self.has_fair_share = self.has_policies or seed >= FIRST_DEFAULT_POLICY_SEED
        probability = self.random.choice((0.25, 0.5, 0.8))
        drawn = [name for name in FEATURES if self.random.random() < probability + 0.2 * (name == "jobs")]
        self.features = [name for name in drawn if name not in excluded_features]
        self.nodes = [self.draw_node(index) for index in range(self.random.randint(4, 12))]
        self.time_s = START_TIME_S
        self.operations = []
        self.pilot_count = 0
        self.serial_number = 0

    def generate_traffic(self):
        choice = self.random.choice
        policy = Policy(
            urgent_headroom_nodes=choice((None, 2, 3)) if "headroom" in self.features else 0,
            headroom_limits_jobs=choice((True, True, False)),
            lends_nodes="loans" in self.features,
            reclaim_grace_s=choice((0.0, 10.0, 30.0)),
            idle_release_s=20.0,
            fair_share_half_life_s=600.0 if self.has_fair_share else 0.0,
        )
        for _ in range(self.random.randint(1, 3)):
            self.add_pilot()
        self.time_s += choice((1, 20))
        weights = {
            self.add_request: 5,
            self.add_pilot: 0.5,
            self.add_backlog_change: 1,
            self.add_job: 4 * ("jobs" in self.features),
            self.add_reservation: "reservations" in self.features,
            self.add_drain: "drains" in self.features,
            self.add_resize: "resizes" in self.features,
            self.add_failover: 1.5 * ("failovers" in self.features),
            self.add_fault: 1.5 * ("faults" in self.features),
        }
        if self.has_urgent_work:
            weights |= {self.add_urgent_pilot: 1.5, self.add_urgent_resize: 1.5}
        if self.has_policies:
            weights[self.add_maintenance] = 2.5
        for add in self.random.choices(list(weights), weights.values(), k=self.random.randint(5, 16)):
            self.time_s += self.draw_delay()
            add()
        return Traffic(self.nodes, policy, sorted(self.operations, key=lambda o: o.time_s), self.features)

    def draw_feature(self, name, probability):
        return name in self.features and self.random.random() < probability

    def draw_delay(self):
        return round(self.random.uniform(0, self.random.choice((0.01, 1, 5, 20, 60))), 3)

    def draw_node(self, index):
        choice = self.random.choice
        has_gpus = self.random.random() < 0.3
        labels = {"rack": f"r{index // 4}"} | ({"gpu": "yes"} if has_gpus else {})
        description = NodeDescription(
            "", SLOT_COUNT, choice((1000, LARGE_MEMORY_MB)), 2 * has_gpus, labels=labels
        )
        exit_duration_s = choice((1, 3, 8, 25, 60) if self.draw_feature("slow_nodes", 0.3) else (0, 0, 0.1))
        return NodeModel(
            f"n{index:02d}", description, exit_duration_s, choice((False, True)), choice((False, True))
        )

    def draw_constraints(self, *field_names):
        """Return fields of a spec, and a node count that usually does not exceed the matching nodes."""
        fields, descriptions = {}, [node.description for node in self.nodes]
        if self.draw_feature("labels", 0.3):
            fields["labels"] = self.random.choice(({"gpu": "yes"}, {"rack": "r0"}))
            descriptions = [d for d in descriptions if fields["labels"].items() <= d.labels.items()]
        elif "gpus" in field_names and self.draw_feature("sizes", 0.3):
            name, value = self.random.choice((("gpus", 1), ("memory_mb", LARGE_MEMORY_MB)))
            fields[name] = value
            descriptions = [d for d in descriptions if getattr(d, name) >= value]
        limit = len(descriptions)
        if "same_label" in field_names and self.draw_feature("same_label", 0.25):
            fields["same_label"], limit = "rack", min(limit, 4)
        elif "same_label" in field_names and self.has_policies and self.serial_number % 2:
            fields["prefer_label"] = "rack"
        limit = self.random.choice((limit // 3, limit // 2, limit // 2, limit, limit, limit + 1))
        return fields | {"nodes": self.random.randint(1, max(1, limit))}

    def draw_priority(self):
        return self.random.randint(-1, 2) if self.draw_feature("priorities", 0.5) else 0

    def create_id(self, prefix):
        self.serial_number += 1
        return f"{prefix}{self.serial_number}"

    def add_operation(self, delay_s, name, *arguments):
        self.operations.append(Operation(self.time_s + delay_s, name, arguments))

    def add_pilot(self):
        choice = self.random.choice
        self.pilot_count += 1
        fields = self.draw_constraints()
        fields["nodes"] = node_count = min(fields["nodes"], len(self.nodes) * 2 // 3)
        spec = PilotSpec(
            name=f"p{self.pilot_count}",
            min_nodes=self.random.randint(1, node_count) if self.draw_feature("min_nodes", 0.3) else 0,
            max_nodes=choice((None, node_count + 2, len(self.nodes), len(self.nodes))),
            walltime_s=choice((150, 3600, 3600, 3600)),
            priority=self.draw_priority(),
            **fields,
        )
        answer_delay_s = 0.0
        if self.draw_feature("slow_pilots", 0.5):
            answer_delay_s = choice((0.5, math.inf)) if self.pilot_count == 1 else 0.5
        model = PilotModel(
            choice((node_count, 100, 100, 100)),
            choice((math.inf, math.inf, 5.0, 20.0)),
            answer_delay_s,
            self.draw_feature("proposals", 0.5),
            self.draw_feature("sizes", 0.15),
        )
        self.add_operation(0, "submit_pilot", spec, choice(USERS), model)
        if self.draw_feature("cancellations", 0.2):
            self.add_operation(self.draw_delay() + choice((0, 100)), "stop_pilot", spec.name)

    def draw_deadline(self):
        deadline_s = self.random.choice((5, 30, 120))
        grace_s = self.random.choice((None, 0, deadline_s / 2))
        return {
            "id": self.create_id("u"),
            "deadline_s": deadline_s,
            "grace_s": grace_s,
            "priority": self.draw_priority(),
        }

    def add_urgent_pilot(self):
        choice = self.random.choice
        self.pilot_count += 1
        fields = self.draw_constraints() | self.draw_deadline()
        spec = UrgentPilotSpec(
            name=f"p{self.pilot_count}",
            min_nodes=self.random.randint(1, fields["nodes"]) if self.draw_feature("min_nodes", 0.3) else 0,
            max_nodes=choice((None, fields["nodes"] + 2)),
            walltime_s=choice((40, 150)),
            **fields,
        )
        model = PilotModel(
            choice((0, 100, 100)), choice((math.inf, 5.0)), 0.0, self.draw_feature("proposals", 0.5)
        )
        self.add_operation(0, "start_urgent_pilot", spec, choice(USERS), model)
        if self.draw_feature("cancellations", 0.3):
            self.add_operation(self.draw_delay(), "stop_pilot", spec.name)

    def add_urgent_resize(self):
        node_count = self.random.randint(1, len(self.nodes) * 2 // 3)
        resize = UrgentResize(
            name=self.draw_pilot_name(),
            nodes=node_count,
            max_nodes=node_count + self.random.choice((0, 3)),
            **self.draw_deadline(),
        )
        self.add_operation(0, "resize_urgent_pilot", resize)

    def add_request(self, delay_s=0.0, user=None, fields=None):
        choice = self.random.choice
        fields = fields or self.draw_constraints("gpus", "same_label")
        start_after_s = choice((10, 60, 200)) if self.draw_feature("advance_notice", 0.25) else 0
        window_s = choice((5, 5, 30, 120))
        spec = UrgentSpec(
            id=self.create_id("u"),
            deadline_s=start_after_s + window_s,
            start_after_s=start_after_s,
            walltime_s=choice((10, 40, 150)),
            command=COMMAND,
            grace_s=choice((None, None, 0, window_s / 2)),
            min_nodes=self.random.randint(1, fields["nodes"])
            if self.draw_feature("min_nodes", 0.3)
            else None,
            priority=self.draw_priority(),
            is_immediate=self.draw_feature("immediate", 0.3),
            **fields,
        )
        self.add_operation(delay_s, "request_urgent", spec, user or choice(USERS), self.draw_run_time(spec))
        self.add_run_changes(delay_s, f"urgent:{spec.id}", spec)
        if self.has_urgent_work and self.draw_feature("cancellations", 0.5):
            self.add_operation(delay_s + self.draw_delay(), "release_last_node", f"urgent:{spec.id}")

    def add_job(self):
        spec = JobSpec(
            id=self.create_id("j"),
            walltime_s=self.random.choice((20, 60, 150)),
            command=COMMAND,
            priority=self.draw_priority(),
            **self.draw_constraints("gpus", "same_label"),
        )
        if self.has_urgent_work and self.random.random() < 0.5:
            spec = replace(spec, is_preemptible=True, notice_s=self.random.choice((0, 0, 10)))
        self.add_operation(
            0, "submit_job", spec, self.random.choice((*USERS, "root")), self.draw_run_time(spec)
        )
        self.add_run_changes(0, f"job:{spec.id}", spec)

    def draw_run_time(self, spec):
        return self.random.choice((math.inf, 3.0, round(self.random.uniform(0, spec.walltime_s), 3)))

    def add_run_changes(self, delay_s, owner, spec):
        if self.draw_feature("cancellations", 0.3):
            self.add_operation(delay_s + self.draw_delay(), "cancel_run", owner)
        if self.draw_feature("extensions", 0.3):
            self.add_operation(delay_s + self.draw_delay(), "extend_run", owner, spec.walltime_s + 60)

    def add_reservation(self):
        choice = self.random.choice
        fields, delay_s = self.draw_constraints("gpus"), choice((0, 30, 100))
        spec = ReservationSpec(
            name=self.create_id("r"),
            user=choice(USERS),
            start_time=self.time_s + delay_s,
            duration_s=choice((100, 300)),
            **fields,
        )
        self.add_operation(0, "create_reservation", spec)
        for _ in range(self.random.randint(1, 2)):
            node_count = choice((spec.nodes, self.random.randint(1, spec.nodes)))
            self.add_request(delay_s + self.draw_delay(), spec.user, fields | {"nodes": node_count})
        if self.draw_feature("cancellations", 0.2):
            self.add_operation(self.draw_delay(), "delete_reservation", spec.name)

    def draw_pilot_name(self):
        return f"p{self.random.randint(1, self.pilot_count)}"

    def add_backlog_change(self):
        self.add_operation(0, "set_backlog", self.draw_pilot_name(), self.random.choice((0, 1, 3, 100)))

    def add_resize(self):
        node_count = self.random.randint(1, len(self.nodes) * 2 // 3)
        resize = PilotResize(
            nodes=node_count,
            min_nodes=self.random.randint(1, node_count) if self.draw_feature("min_nodes", 0.3) else 0,
            max_nodes=node_count + self.random.choice((0, 0, 3)),
        )
        self.add_operation(0, "resize_pilot", self.draw_pilot_name(), resize)

    def draw_node_names(self):
        return [node.name for node in self.random.sample(self.nodes, self.random.choice((1, 1, 2)))]

    def add_drain(self):
        names = self.draw_node_names()
        self.add_operation(
            0, "drain_nodes", NodeSelection(nodes=names, grace_s=self.random.choice((None, 0, 20)))
        )
        self.add_operation(
            self.draw_delay() + self.random.choice((0, 60)), "resume_nodes", NodeSelection(nodes=names)
        )

    def add_maintenance(self):
        choice, names = self.random.choice, [node.name for node in self.nodes]
        spec = MaintenanceSpec(
            name=self.create_id("m"),
            nodes=choice((self.draw_node_names(), names[:4], names)),
            start_time=self.time_s + choice((0, 10, 40, 100, 250)),
            duration_s=choice((20, 100)),
        )
        self.add_operation(0, "create_maintenance", spec)
        if self.draw_feature("cancellations", 0.3):
            self.add_operation(self.draw_delay(), "delete_maintenance", spec.name)

    def add_failover(self):
        choice = self.random.choice
        self.add_operation(0, "fail_leader", choice((0.0, 0.3, 1.0)), choice((0, 0, 1, 2, 3)))

    def add_fault(self):
        kind = self.random.choice(("silent", "silent", "disconnected", "rebooted"))
        duration_s = self.random.choice((0.5, 8, 50, 100))
        for name in self.draw_node_names():
            self.add_operation(0, "fail_node", name, kind)
            self.add_operation(duration_s, "repair_node", name)
