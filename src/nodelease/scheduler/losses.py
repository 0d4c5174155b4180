"""The work that urgent requests have cost, as the pilots measure it."""

from collections.abc import Callable, Iterable

from nodelease.protocol.allocation import NodeLoss
from nodelease.scheduler.entities import Node, Run


class LossMeter:
    """Attributes a pilot's loss on a node to the request for which that node was fenced.

    The attribution is not stored. After a failover in the second between a fence and the pilot's report, the
    request keeps its `unmeasured_node_count`, and its loss is shown as a lower bound.
    """

    def __init__(self, save_run: Callable[[Run], None]) -> None:
        self._save_run = save_run
        self._beneficiaries: dict[str, tuple[int, Run]] = {}  # By node, with the epoch of the pilot's grant.

    def expect_losses(self, nodes: list[Node], beneficiary: Run) -> None:
        """Call it before a pilot's grants of `nodes` are fenced for `beneficiary`."""
        if urgent := beneficiary.record.urgent:
            self._beneficiaries |= {node.name: (node.state.epoch, beneficiary) for node in nodes}
            urgent.unmeasured_node_count += len(nodes)

    def apply_losses(self, pilot_name: str, losses: Iterable[NodeLoss]) -> None:
        for loss in losses:
            epoch, run = self._beneficiaries.get(loss.node, (None, None))
            if epoch == loss.epoch and run is not None and (urgent := run.record.urgent):
                del self._beneficiaries[loss.node]
                urgent.unmeasured_node_count -= 1
                urgent.lost_slot_s[pilot_name] = urgent.lost_slot_s.get(pilot_name, 0.0) + loss.slot_s
                self._save_run(run)
