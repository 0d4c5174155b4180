"""The SDK's methods that start or resize a pilot by a deadline."""

from collections.abc import Mapping

from nodelease.client.runs import RunMethods, select_run_id
from nodelease.client.specs import DurationLike, create_spec
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.message import SignalTarget
from nodelease.protocol.resources import UrgentPilotSpec, UrgentRequest, UrgentResize


class UrgentPilotMethods(RunMethods):
    async def start_urgent_pilot(
        self,
        name: str,
        nodes: int,
        *,
        deadline_s: DurationLike,
        grace_s: DurationLike | None = None,
        id: str | None = None,
        min_nodes: int | None = None,
        max_nodes: int | None = None,
        walltime_s: DurationLike | None = None,
        priority: int = 0,
        labels: Mapping[str, str] | None = None,
        signal_number: int | None = None,
        notice_s: DurationLike | None = None,
        signal_target: SignalTarget | None = None,
        account: str | None = None,
    ) -> UrgentRequest:
        """Start a pilot on `nodes` firm nodes. It is answered like `request_urgent`, by the deadline.

        "granted" means that the pilot can run tasks on every node. With `min_nodes`, that many are a grant.
        """
        spec = create_spec(
            UrgentPilotSpec,
            name=validate_name("name", name),
            nodes=nodes,
            deadline_s=deadline_s,
            grace_s=grace_s,
            id=select_run_id("urgent", id),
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
        return await self._request_nodes("/v1/urgent/pilot-start", spec)

    async def resize_urgent_pilot(
        self,
        name: str,
        nodes: int,
        *,
        deadline_s: DurationLike,
        grace_s: DurationLike | None = None,
        id: str | None = None,
        max_nodes: int | None = None,
        priority: int = 0,
    ) -> UrgentRequest:
        """Give any running pilot a total of `nodes` firm nodes. A refusal leaves it as it was."""
        spec = create_spec(
            UrgentResize,
            name=validate_name("name", name),
            nodes=nodes,
            deadline_s=deadline_s,
            grace_s=grace_s,
            id=select_run_id("urgent", id),
            max_nodes=max_nodes,
            priority=priority,
        )
        return await self._request_nodes("/v1/urgent/pilot-resize", spec)
