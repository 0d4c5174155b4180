"""The SDK's methods for worker pools. `nodelease.Allocation` makes these calls for a program."""

import hashlib
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from nodelease.client.inheritance import Export
from nodelease.client.session import Session
from nodelease.client.specs import PathLike, create_command, create_spec
from nodelease.protocol.workers import (
    Version,
    WorkerPoolReceipt,
    WorkerPoolReport,
    WorkerPoolSelection,
    WorkerPoolSpec,
    WorkerPoolStatus,
)

STOP_WAIT_S = 5.0


class WorkerPoolMethods:
    _session: Session

    async def start_workers(
        self,
        /,
        pilot: str,
        command: Sequence[str],
        *,
        id: str | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        **options: Any,
    ) -> WorkerPoolSpec:
        """Keep `command` running on each node of `pilot`. `options` are further fields of `WorkerPoolSpec`.

        Without `id`, the same arguments again are the same pool.
        """
        resolved = create_command(command, working_directory, environment, export)
        content = msgspec.json.encode(msgspec.structs.replace(resolved, inheritance=None))
        spec = create_spec(
            WorkerPoolSpec,
            id=id or hashlib.sha256(content).hexdigest()[:16],
            command=resolved.argv,
            working_directory=resolved.working_directory,
            environment=resolved.environment,
            inheritance=resolved.inheritance,
            **options,
        )
        await self._session.request("POST", "/workers", WorkerPoolReceipt, spec, pilot=pilot, is_ordered=True)
        return spec

    async def report_workers(self, pilot: str, report: WorkerPoolReport) -> WorkerPoolReceipt:
        return await self._session.request("POST", "/workers/report", WorkerPoolReceipt, report, pilot=pilot)

    async def get_workers(
        self, pilot: str, id: str, *, version: Version = (0, 0), wait_s: float = 0.0
    ) -> WorkerPoolStatus:
        """Return the pool's workers and open offers, waiting up to `wait_s` for a change of `version`."""
        query = {"id": id, "incarnation": version[0], "counter": version[1]}
        return await self._session.request(
            "GET", "/workers", WorkerPoolStatus, query=query, pilot=pilot, wait_s=wait_s
        )

    async def stop_workers(self, pilot: str, id: str) -> None:
        """End the pool, and kill its workers."""
        selection = create_spec(WorkerPoolSelection, id=id)
        await self._session.request(
            "POST",
            "/workers/stop",
            WorkerPoolReceipt,
            selection,
            pilot=pilot,
            wait_s=STOP_WAIT_S,
            is_ordered=True,
        )
