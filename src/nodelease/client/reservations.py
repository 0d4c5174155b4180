"""The SDK's methods for reservations."""

from collections.abc import Mapping

from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, create_spec
from nodelease.client.times import TimeLike, parse_time
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.pool import AWAITED_NODES_MESSAGE
from nodelease.protocol.resources import Reservation, ReservationSpec


class ReservationMethods:
    _session: Session

    async def create_reservation(
        self,
        name: str,
        *,
        user: str,
        nodes: int,
        start_time: TimeLike,
        duration_s: DurationLike,
        labels: Mapping[str, str] | None = None,
        gpus: int | None = None,
        memory_mb: int | None = None,
    ) -> Reservation:
        """Guarantee `user` that many nodes for urgent requests, or raise `RefusedError`.

        Beside Slurm, it waits up to 150 s while Slurm frees nodes.
        """
        spec = create_spec(
            ReservationSpec,
            name=validate_name("name", name),
            user=user,
            nodes=nodes,
            start_time=parse_time("start_time", start_time),
            duration_s=duration_s,
            labels=labels,
            gpus=gpus,
            memory_mb=memory_mb,
        )
        while True:
            try:
                return await self._session.request(
                    "POST", "/v1/reservations", Reservation, spec, is_ordered=True
                )
            except UnavailableError as error:
                if AWAITED_NODES_MESSAGE not in str(error):
                    raise

    async def list_reservations(self) -> list[Reservation]:
        return await self._session.request("GET", "/v1/reservations", list[Reservation])

    async def delete_reservation(self, name: str) -> Reservation:
        path = f"/v1/reservations/{validate_name('name', name)}/delete"
        return await self._session.request("POST", path, Reservation, is_ordered=True)
