"""The SDK's methods for further steps in a running request or job. A step goes directly to the nodes."""

from collections.abc import Mapping, Sequence

from nodelease.client.inheritance import Export
from nodelease.client.runs import format_run_path
from nodelease.client.session import Session
from nodelease.client.specs import PathLike, create_command
from nodelease.protocol.launch import RunAccess, StepResult


class StepMethods:
    _session: Session

    async def get_urgent_access(self, id: str) -> RunAccess:
        """Return the addresses of a running request's nodes, and its secret. Only its user gets them."""
        return await self._session.request("GET", f"{format_run_path('urgent', id)}/access", RunAccess)

    async def get_job_access(self, id: str) -> RunAccess:
        return await self._session.request("GET", f"{format_run_path('jobs', id)}/access", RunAccess)

    async def run_step(
        self,
        access: RunAccess,
        command: Sequence[str],
        *,
        node: str | None = None,
        all_nodes: bool = False,
        ranks_per_node: int | None = None,
        input: bytes = b"",
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
    ) -> StepResult:
        """Run `command` on `node`, on all nodes or by default on the first, and return when it has ended.

        `ranks_per_node` defaults to the run's with `all_nodes`, and otherwise to 1.
        The first rank reads `input`.
        """
        from nodelease.launch import step_client  # It imports asyncio, which other commands do not need.

        step = step_client.capture_step(
            access,
            step_client.select_node_indices(access, node, all_nodes=all_nodes),
            step_client.select_ranks_per_node(access, ranks_per_node, all_nodes=all_nodes),
            create_command(command, working_directory, environment, export),
            input,
        )
        return await self._session.transport.run_in_event_loop(step)
