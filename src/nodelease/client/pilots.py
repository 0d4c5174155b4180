"""The SDK's methods for pilots."""

from collections.abc import Awaitable, Callable, Mapping

from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, create_spec
from nodelease.client.waiting import wait_until
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.message import SignalTarget
from nodelease.protocol.resources import Pilot, PilotResize, PilotSpec

DELETION_WAIT_S = 5.0  # For the exit of the pilot's process.


class PilotMethods:
    _session: Session

    async def start_pilot(
        self,
        name: str,
        nodes: int,
        *,
        min_nodes: int | None = None,
        max_nodes: int | None = None,
        walltime_s: DurationLike | None = None,
        priority: int = 0,
        labels: Mapping[str, str] | None = None,
        signal_number: int | None = None,
        notice_s: DurationLike | None = None,
        signal_target: SignalTarget | None = None,
        account: str | None = None,
    ) -> Pilot:
        """Queue a pilot. If an ended pilot had this name, its unfinished tasks resume."""
        spec = create_spec(
            PilotSpec,
            name=validate_name("name", name),
            nodes=nodes,
            min_nodes=min_nodes,
            max_nodes=max_nodes,
            walltime_s=walltime_s,
            priority=priority,
            labels=labels,
            signal_number=signal_number,
            notice_s=notice_s,
            signal_target=signal_target,
            account=account,
        )
        return await self._session.request("POST", "/v1/pilots", Pilot, spec, is_ordered=True)

    async def get_pilot(self, name: str) -> Pilot:
        return await self._session.request("GET", _format_path(name), Pilot)

    async def list_pilots(self) -> list[Pilot]:
        return await self._session.request("GET", "/v1/pilots", list[Pilot])

    async def wait_for_pilot(
        self,
        name: str,
        *,
        node_count: int | None = None,
        timeout_s: DurationLike | None = None,
        on_progress: Callable[[Pilot], object] | None = None,
    ) -> Pilot:
        """Wait until the pilot runs, on at least `node_count` nodes if that is given, or has ended."""

        async def is_done(pilot: Pilot) -> bool:
            return pilot.state == "ended" or (
                pilot.state == "running" and pilot.node_count >= (node_count or 0)
            )

        return await self._wait_for_pilot_state(name, is_done, timeout_s, on_progress)

    async def wait_for_pilot_end(self, name: str, *, timeout_s: DurationLike | None = None) -> Pilot:
        async def is_done(pilot: Pilot) -> bool:
            return pilot.state == "ended"

        return await self._wait_for_pilot_state(name, is_done, timeout_s, None)

    async def resize_pilot(
        self,
        name: str,
        nodes: int | None = None,
        *,
        min_nodes: int | None = None,
        max_nodes: int | None = None,
    ) -> Pilot:
        resize = create_spec(PilotResize, nodes=nodes, min_nodes=min_nodes, max_nodes=max_nodes)
        return await self._session.request(
            "POST", f"{_format_path(name)}/resize", Pilot, resize, is_ordered=True
        )

    async def stop_pilot(self, name: str) -> Pilot:
        """Begin to stop the pilot. Its unfinished tasks stay queued under its name."""
        return await self._session.request("POST", f"{_format_path(name)}/stop", Pilot, is_ordered=True)

    async def delete_pilot(self, name: str, *, force: bool = False) -> Pilot:
        """Delete an ended pilot for good, with its results and output. `force` includes unfinished tasks."""
        path, query = f"{_format_path(name)}/delete", {"force": "true" if force else None}
        return await self._session.request(
            "POST", path, Pilot, query=query, wait_s=DELETION_WAIT_S, is_ordered=True
        )

    async def _wait_for_pilot_state(
        self,
        name: str,
        is_done: Callable[[Pilot], Awaitable[bool]],
        timeout_s: DurationLike | None,
        on_progress: Callable[[Pilot], object] | None,
    ) -> Pilot:
        return await wait_until(
            self._session,
            lambda _, deadline_s: self._session.request(
                "GET", _format_path(name), Pilot, deadline_s=deadline_s
            ),
            is_done,
            lambda pilot: (
                f"pilot {name} is {pilot.state} with {pilot.node_count} of {pilot.spec.nodes} nodes"
            ),
            timeout_s,
            on_progress,
        )


def _format_path(name: str) -> str:
    return f"/v1/pilots/{validate_name('name', name)}"
