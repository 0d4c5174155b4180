"""The machines of one seed, and the daemon that runs on each."""

from nodelease.protocol.clock import MAX_CLOCK_DRIFT
from tests.simulation.faults.agent import AgentProcess, NodeState
from tests.simulation.faults.event_loop import Machine, Process
from tests.simulation.faults.holder import HolderProcess
from tests.simulation.faults.pilot import PilotProcess
from tests.simulation.faults.scheduler import ReplicaProcess
from tests.simulation.faults.service_host import ServiceHostProcess
from tests.simulation.faults.site import Site

SERVICE_HOST_NAMES = ("service1", "service2")


class Cluster:
    def __init__(self, site: Site, node_count: int) -> None:
        self.site = site
        self.nodes = {f"node{number}": NodeState() for number in range(1, node_count + 1)}
        self.machines = {
            name: Machine(site.loop, name, MAX_CLOCK_DRIFT / 2)
            for name in (*site.replica_names, *SERVICE_HOST_NAMES, *self.nodes)
        }
        self.daemons: dict[str, Process] = {}  # The latest of each machine.
        for name in self.machines:
            self.start_daemon(name)

    def start_daemon(self, name: str) -> None:
        """Start the daemon of machine `name`, unless it is alive."""
        if name in self.daemons and self.daemons[name].is_alive:
            return
        self.site.loop.log(name, "started")
        if name in self.nodes and self.site.config.pool and name != "node1":
            holder = self.daemons[name] = HolderProcess(self.site, self.machines[name], self.nodes[name])
            delay_s = self.site.loop.random.choice((0.0, 0.5, 4.0))
            holder.exit_callbacks[
                lambda: self.site.loop.call_later(delay_s, lambda: self.start_daemon(name))
            ] = None
        elif name in self.nodes:
            self.daemons[name] = AgentProcess(self.site, self.machines[name], self.nodes[name])
        elif name in SERVICE_HOST_NAMES:
            self.daemons[name] = ServiceHostProcess(self.site, self.machines[name])
        else:
            self.daemons[name] = ReplicaProcess(self.site, self.machines[name])

    def list_replicas(self) -> list[ReplicaProcess]:
        return [p for p in self.daemons.values() if isinstance(p, ReplicaProcess) and p.is_alive]

    def list_pilots(self) -> list[PilotProcess]:
        hosts = [process for process in self.daemons.values() if isinstance(process, ServiceHostProcess)]
        return [pilot for host in hosts for pilot in host.pilots.values() if pilot.is_alive]
