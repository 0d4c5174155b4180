"""A model of a service host, which starts each listed pilot incarnation at most once."""

from nodelease.protocol.service_host import PilotProcess as PilotId
from nodelease.protocol.service_host import RunPilots, SchedulerToService, ServiceHello, ServiceReport
from nodelease.transport.tls import Identity
from tests.simulation.faults.event_loop import Machine, Process
from tests.simulation.faults.network import SimulatedLeaderLink
from tests.simulation.faults.pilot import PilotProcess
from tests.simulation.faults.site import Site


class ServiceHostProcess(Process):
    def __init__(self, site: Site, machine: Machine) -> None:
        super().__init__(machine, machine.name)
        self.pilots: dict[PilotId, PilotProcess] = {}  # Every incarnation that it has started.
        self._site = site
        self._boot_id = f"{self.loop.random.getrandbits(32):08x}"
        self._listed: list[PilotId] = []
        self._link = SimulatedLeaderLink(
            ServiceHello(self._boot_id), SchedulerToService, self._handle_message
        )
        self._link.connect(site.network, self, Identity("service", self.name), site.replica_names)
        self._send_heartbeat()

    def _send_heartbeat(self) -> None:
        self._send_report()
        self.call_later(self._site.config.timeouts.heartbeat_interval_s, self._send_heartbeat)

    def _handle_message(self, message: SchedulerToService) -> None:
        if isinstance(message, RunPilots) and message.boot_id == self._boot_id:
            self._listed = message.pilots
            for pilot_id in message.pilots:
                if pilot_id not in self.pilots:
                    pilot = self.pilots[pilot_id] = PilotProcess(self._site, self.machine, pilot_id)
                    pilot.exit_callbacks[lambda: self.call_later(0, self._send_report)] = None
                    self.exit_callbacks[pilot.kill] = None
        self._send_report()

    def _send_report(self) -> None:
        running = [pilot_id for pilot_id, pilot in self.pilots.items() if pilot.is_alive]
        self._link.send(ServiceReport(running, [pilot for pilot in self._listed if pilot not in running]))
