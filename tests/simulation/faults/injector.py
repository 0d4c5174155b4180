"""Draws the faults of one seed. Each seed enables its own subset of the kinds, at its own rates."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Literal

from tests.simulation.faults.cluster import SERVICE_HOST_NAMES, Cluster
from tests.simulation.faults.event_loop import Process
from tests.simulation.faults.pilot import PilotProcess
from tests.simulation.faults.scheduler import ReplicaProcess
from tests.simulation.faults.store import STORE_MACHINE

# Only "node" and "mixed" have faults that may cost a running attempt.
Profile = Literal["none", "pilot", "scheduler", "node", "mixed"]
Role = Literal["scheduler", "pilot", "service", "agent", "gateway"]

DURATIONS_S = (0.1, 1.0, 3.0, 8.0, 30.0)  # Upper bounds of a fault's duration.
STEP_FAULT_TARGETS = {"pilot": PilotProcess, "scheduler": ReplicaProcess, "mixed": Process}


class Injector:
    def __init__(self, cluster: Cluster, profile: Profile) -> None:
        self._cluster, self._site = cluster, cluster.site
        self._loop, self._random = cluster.site.loop, cluster.site.loop.random
        self._profile = profile
        self._repairs: dict[Callable[[], None], None] = {}
        self._faults: list[Callable[[], None]] = []
        self._mean_interval_s = self._random.choice((0.7, 2.0, 5.0))
        self._step_fault_probability = 0.0

    def start(self) -> None:
        site, profile, choose = self._site, self._profile, self._random.choice
        if profile == "none":
            return
        if profile == "node":
            self._faults = [self._crash_one_node]
            self._schedule_fault()
            return
        roles: Sequence[Role] = (
            ("scheduler", "pilot", "service", "agent") if profile == "mixed" else (profile,)
        )
        if site.gateway_count and "scheduler" in roles:
            roles = (*roles, "gateway")
        faults: list[Callable[[], None]] = [
            partial(self._hit_role, action, role) for action in (self._pause, self._crash) for role in roles
        ]
        if profile != "pilot":
            faults += [self._stop_store, self._crash_replicas, self._depose_leader]
            site.store.delay_probability = choose((0.0, 0.01, 0.1))
            site.store.loss_probability = choose((0.0, 0.01, 0.1))
        if profile == "mixed":
            faults += [self._cut_power, self._isolate_machine, self._split_network, self._block_route]
            faults += [self._break_http, self._slow_store_link, self._break_mount]
            site.network.delay_probability = choose((0.0, 0.01, 0.1))
            site.network.reset_probability = choose((0.0, 0.002, 0.02))
            site.network.duplicate_probability = choose((0.0, 0.05))
            site.slow_exit_probability = site.hook_failure_probability = choose((0.0, 0.1, 0.5))
            site.init_stall_probability = site.slow_exit_probability / 2
        self._faults = self._random.sample(faults, self._random.randint(1, len(faults)))
        if site.raises_exceptions:
            self._faults.append(self._plant_exception)
        self._step_fault_probability = choose((0.0, 0.01, 0.04))
        site.on_step, site.network.on_fault = self._hit_step, site.checker.runs.record_fault
        self._schedule_fault()

    def heal(self) -> None:
        site, network = self._site, self._site.network
        self._loop.log("faults", "healed")
        self._faults = []
        self._step_fault_probability = site.slow_exit_probability = site.hook_failure_probability = 0.0
        site.store.delay_probability = site.store.loss_probability = site.init_stall_probability = 0.0
        network.delay_probability = network.reset_probability = network.duplicate_probability = 0.0
        for repair in list(self._repairs):
            self._run_repair(repair)

    def _schedule_fault(self) -> None:
        def inject_fault() -> None:
            if self._faults:
                self._random.choice(self._faults)()
                self._schedule_fault()

        self._loop.call_later(self._random.expovariate(1 / self._mean_interval_s), inject_fault)

    def _schedule_repair(self, kind: str, repair: Callable[[], None], machines: Iterable[str] = ()) -> None:
        self._site.checker.counts[kind] += 1
        repair = partial(repair)  # Distinct from an equal bound method.
        self._repairs[repair] = None
        duration_s = self._random.uniform(0, self._random.choice(DURATIONS_S))
        for machine in machines:
            self._site.checker.runs.record_fault(machine, self._loop.now_s + duration_s)
        self._loop.call_later(duration_s, lambda: self._run_repair(repair))

    def _run_repair(self, repair: Callable[[], None]) -> None:
        if repair in self._repairs:
            del self._repairs[repair]
            repair()

    def _hit_role(self, action: Callable[[Process], None], role: Role) -> None:
        cluster = self._cluster
        processes: Sequence[Process]
        if role == "pilot":
            processes = cluster.list_pilots()
        elif role == "scheduler":
            processes = [replica for replica in cluster.list_replicas() if replica.leader is not None]
        elif role == "gateway":
            leaders = [replica for replica in cluster.list_replicas() if replica.leader is not None]
            processes = [
                gateway for leader in leaders for gateway in leader.gateways.values() if gateway.is_alive
            ]
            self._site.checker.counts["gateway_faults"] += bool(processes)
        else:
            names = SERVICE_HOST_NAMES if role == "service" else cluster.nodes
            processes = [cluster.daemons[name] for name in names]
        if processes:
            action(self._random.choice(processes))

    def _hit_step(self, process: Process) -> None:
        if isinstance(process, STEP_FAULT_TARGETS[self._profile]) and self._loop.is_drawn(
            self._step_fault_probability
        ):
            self._loop.call_later(0, partial(self._random.choice((self._pause, self._crash)), process))

    def _pause(self, process: Process) -> None:
        process.pause()
        self._schedule_repair("pauses", process.resume, [process.machine.name])

    def _crash(self, process: Process) -> None:
        process.kill()
        name = process.machine.name
        if name in self._cluster.nodes and self._loop.is_drawn(0.3):
            self._loop.log(name, "lost its run directory")
            self._site.checker.counts["lost_run_directories"] += 1
            self._cluster.nodes[name].spool.clear()
        is_daemon = self._cluster.daemons[name] is process
        self._schedule_repair(
            "crashes", lambda: self._cluster.start_daemon(name) if is_daemon else None, [name]
        )

    def _crash_one_node(self) -> None:
        """Crash a node with a step server. The scheduler would take several silent nodes for an outage."""
        occupants = self._site.checker.occupants
        names = [name for name in self._cluster.nodes if any(e.is_auxiliary for e in occupants[name])]
        if names and not self._repairs:
            self._crash(self._cluster.daemons[self._random.choice(names)])

    def _crash_replicas(self) -> None:
        for replica in self._cluster.list_replicas():
            self._crash(replica)

    def _depose_leader(self) -> None:
        """Make a follower claim the guard although the leader is healthy."""
        if followers := [replica for replica in self._cluster.list_replicas() if replica.leader is None]:
            self._random.choice(followers).suspects_leader = True

    def _plant_exception(self) -> None:
        for replica in self._cluster.list_replicas():
            if replica.leader is not None and not replica.has_raised:  # A second one would exclude its peer.
                replica.leader.plant_exception(self._random.randint(1, 6))

    def _break_http(self) -> None:
        self._add_gray_fault("http_faults", self._site.network.http_fault_counts)

    def _slow_store_link(self) -> None:
        self._add_gray_fault("slow_store_links", self._site.store.slow_link_counts)

    def _break_mount(self) -> None:
        name = self._random.choice(list(self._cluster.nodes))
        fault_counts = self._random.choice((self._site.absent_mounts, self._site.hung_mounts))
        self._loop.log("faults", "broke the mount of", name)
        fault_counts[name] += 1
        self._schedule_repair("broken_mounts", lambda: fault_counts.subtract([name]))

    def _add_gray_fault(self, kind: str, fault_counts: Counter[str]) -> None:
        name = self._random.choice(self._site.replica_names)
        self._loop.log("faults", "added", name, "to", kind)
        fault_counts[name] += 1
        self._schedule_repair(kind, lambda: fault_counts.subtract([name]), [name])

    def _stop_store(self) -> None:
        def start_store() -> None:
            self._loop.log("faults", "ended a store outage")
            self._site.store.outage_count -= 1

        self._loop.log("faults", "started a store outage")
        self._site.store.outage_count += 1
        self._schedule_repair("store_outages", start_store)

    def _list_machines(self) -> list[str]:
        return [*self._cluster.machines, STORE_MACHINE]

    def _cut_power(self) -> None:
        """The peers see no reset, and the machine's clock restarts at 0."""
        name = self._random.choice(list(self._cluster.machines))
        self._partition([name], self._list_machines())
        self._crash(self._cluster.daemons[name])
        self._cluster.machines[name].reboot()

    def _isolate_machine(self) -> None:
        self._partition([self._random.choice(list(self._cluster.machines))], self._list_machines())

    def _split_network(self) -> None:
        names = self._list_machines()
        side = self._random.sample(names, self._random.randint(1, len(names) // 2))
        self._partition(side, [name for name in names if name not in side])

    def _block_route(self) -> None:
        """Cut one role off from another, so that both still reach the rest."""
        groups = (
            self._site.replica_names,
            list(SERVICE_HOST_NAMES),
            list(self._cluster.nodes),
            [STORE_MACHINE],
        )
        side, other_side = self._random.sample(groups, 2)
        self._partition(self._random.sample(side, self._random.randint(1, len(side))), other_side)

    def _partition(self, side: list[str], other_side: list[str]) -> None:
        outgoing = [(source, destination) for source in side for destination in other_side]
        incoming = [(destination, source) for source, destination in outgoing]
        routes = self._random.choice((outgoing, incoming, outgoing + incoming, outgoing + incoming))
        blocked_routes = self._site.network.blocked_routes

        def unblock_routes() -> None:
            self._loop.log("faults", "ended the partition of", side)
            blocked_routes.subtract(routes)

        direction = "->" if routes is outgoing else "<-" if routes is incoming else "<->"
        self._loop.log("faults", "blocked", side, direction, other_side)
        blocked_routes.update(routes)
        replica_routes = [route for route in routes if set(route) & set(self._site.replica_names)]
        self._schedule_repair(
            "partitions", unblock_routes, [name for route in replica_routes for name in route]
        )
