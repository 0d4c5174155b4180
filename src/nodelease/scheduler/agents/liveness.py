"""What one leader has heard from its agents. Nothing of it is stored."""

import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Iterable

from nodelease.scheduler.entities import Node
from nodelease.scheduler.handoff_state import IsolationCheck

ROUND_TRIP_COUNT = 15
SAMPLE_NODE_COUNT = 16
MIN_KEPT_SAMPLE_NODE_COUNT = 2000


class AgentLiveness:
    def __init__(self, unreported_names: set[str], now_s: float) -> None:
        self.reporting_nodes: OrderedDict[str, Node] = OrderedDict()  # Oldest report first.
        self.unreported_names = unreported_names  # Until their first report in this term.
        self.first_report_time_s = now_s  # When a node last left `unreported_names` by its report.
        # The durations of handoffs' latest first answers, which include the leader's own backlog.
        self.round_trips_s: deque[float] = deque([0.0], maxlen=ROUND_TRIP_COUNT)
        self.backlog_end_time_s = -math.inf  # A leader that was late has as long again to read the answers.
        self.isolation_check: IsolationCheck | None = None
        self.probed_nodes: set[Node] = set()  # A refusal waits for their answers, to count them.
        self.outage_check_time_s = self.outage_time_s = -math.inf  # The latest check, and positive one.
        # By name: the time of the last report, plus the stalls of the node's link since then.
        self.silence_start_times_s: dict[str, float] = {}
        self._sample: list[Node] = []
        self._sampled_node_count = 0

    def record_reports(self, nodes: list[Node], nonce: float | None, now_s: float) -> None:
        answered_time_s = now_s if nonce is None or nonce > now_s else nonce
        for node in nodes:
            node.last_report_time_s, node.answered_time_s = now_s, answered_time_s
            self.reporting_nodes[node.name] = node
            self.reporting_nodes.move_to_end(node.name)
        if self.unreported_names and (names := self.unreported_names.intersection(n.name for n in nodes)):
            self.unreported_names.difference_update(names)
            self.first_report_time_s = now_s

    def record_link_stall(self, nodes: Iterable[Node], duration_s: float, min_time_s: float) -> None:
        """No report of `nodes` could arrive for `duration_s`. No silence has begun before `min_time_s`."""
        times_s = self.silence_start_times_s
        for node in nodes:
            time_s = max(times_s.get(node.name, min_time_s), node.last_report_time_s, min_time_s)
            times_s[node.name] = time_s + duration_s

    def remove_node(self, node: Node) -> None:
        self.reporting_nodes.pop(node.name, None)
        self.unreported_names.discard(node.name)
        self.silence_start_times_s.pop(node.name, None)

    def select_sample(self) -> list[Node]:
        """Reading 100,000 nodes takes 50 ms, so a large cluster keeps its sample while all of it reports."""
        nodes = self.reporting_nodes
        is_current = len(nodes) < 1.1 * self._sampled_node_count and all(
            nodes.get(node.name) is node for node in self._sample
        )
        if len(nodes) < MIN_KEPT_SAMPLE_NODE_COUNT or not is_current:
            stride = max(1, len(nodes) // SAMPLE_NODE_COUNT)
            self._sample = list(itertools.islice(nodes.values(), 0, None, stride))
            self._sampled_node_count = len(nodes)
        return self._sample
