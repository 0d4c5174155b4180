"""Every method of the SDK, written once as a coroutine over a `Transport`."""

from nodelease.client.cluster import ClusterMethods
from nodelease.client.reservations import ReservationMethods
from nodelease.client.runs import RunMethods
from nodelease.client.session import Session
from nodelease.client.steps import StepMethods
from nodelease.client.tasks import TaskMethods
from nodelease.client.worker_pools import WorkerPoolMethods


class Methods(ClusterMethods, ReservationMethods, RunMethods, StepMethods, TaskMethods, WorkerPoolMethods):
    def __init__(self, session: Session) -> None:
        self._session = session

    async def close(self) -> None:
        """Close the idle connections. A later call opens new ones."""
        await self._session.close()
