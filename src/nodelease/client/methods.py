"""Every method of the SDK, written once as a coroutine over a `Transport`."""

from nodelease.client.accounts import AccountMethods
from nodelease.client.cluster import ClusterMethods
from nodelease.client.maintenance import MaintenanceMethods
from nodelease.client.reservations import ReservationMethods
from nodelease.client.session import Session
from nodelease.client.steps import StepMethods
from nodelease.client.tasks import TaskMethods
from nodelease.client.urgent_pilots import UrgentPilotMethods
from nodelease.client.worker_pools import WorkerPoolMethods


class Methods(
    AccountMethods,
    ClusterMethods,
    MaintenanceMethods,
    ReservationMethods,
    StepMethods,
    TaskMethods,
    UrgentPilotMethods,
    WorkerPoolMethods,
):
    def __init__(self, session: Session) -> None:
        self._session = session

    async def close(self) -> None:
        """Close the idle connections. A later call opens new ones."""
        await self._session.close()
