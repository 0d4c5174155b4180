"""The SDK's methods for maintenance windows."""

import os
from collections.abc import Iterable

from nodelease.client.cluster import compute_change_timeout_s, list_node_names
from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, create_spec
from nodelease.client.times import TimeLike, parse_time
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.maintenance import MaintenanceSpec, MaintenanceWindow


class MaintenanceMethods:
    _session: Session

    async def create_maintenance(
        self,
        nodes: str | Iterable[str],
        *,
        start_time: TimeLike,
        duration_s: DurationLike,
        reason: str = "",
        name: str | None = None,
    ) -> MaintenanceWindow:
        """Keep `nodes`, a host list or names, empty during a period. Pilots use them until then.

        Raise `RefusedError` if a run, a loan or a reservation has been promised the nodes for that time.
        """
        spec = create_spec(
            MaintenanceSpec,
            name=f"m-{os.urandom(4).hex()}" if name is None else validate_name("name", name),
            nodes=list_node_names(nodes),
            start_time=parse_time("start_time", start_time),
            duration_s=duration_s,
            reason=reason,
        )
        return await self._session.request(
            "POST",
            "/v1/maintenance",
            MaintenanceWindow,
            spec,
            response_timeout_s=compute_change_timeout_s(spec.nodes),
            is_ordered=True,
        )

    async def list_maintenance(self) -> list[MaintenanceWindow]:
        return await self._session.request("GET", "/v1/maintenance", list[MaintenanceWindow])

    async def delete_maintenance(self, name: str) -> MaintenanceWindow:
        """Cancel a pending window, or end an active one."""
        path = f"/v1/maintenance/{validate_name('name', name)}/delete"
        return await self._session.request("POST", path, MaintenanceWindow, is_ordered=True)
