"""Tells unreachable nodes from a leader that is cut from the nodes, which must take no substitutes.

The evidence is TCP's: the kernel of a slow or stopped agent acknowledges a `Probe`, and a machine that is
down or cut off does not. A sample of all nodes then shows which side of the cut the leader is on. While
that check lasts, the replicas compare what they reach without a delay; see leadership/decision.py.
"""

import functools
import itertools
import math

from nodelease.protocol.node import Probe
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.handoff_state import Handoff, IsolationCheck
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.supervision import excuse_starting_ranks
from nodelease.scheduler.ownership.states import SILENT, Clean, Fenced
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.planning.selection import LAST_ROUND_S

ISOLATED_FRACTION = 3 / 4  # The leader is isolated if this part of the sample is unreachable.
MIN_TESTED_NODE_COUNT = 16
MAX_EARLY_TEST_NODE_COUNT = 2000  # Each costs the leader a system call.
# The next seven are fractions of `substitution_timeout_s`. Linux can delay an acknowledgement by 40 ms.
EARLY_TEST_FRACTION = 0.06  # From a question, even if other nodes make progress.
EARLY_ACK_TIMEOUT_FRACTION = 1 / 15  # The question has already gone unacknowledged.
STALL_TEST_FRACTION = 0.04  # From the latest progress.
ACK_TIMEOUT_FRACTION = 0.1
VICTIM_ACK_TIMEOUT_FRACTION = 4 / 15  # Linux's longest delay, because a substitute costs further tasks.
SAMPLE_ACK_TIMEOUT_FRACTION = 1 / 3  # It covers a retransmission, because a failover costs more.
START_TIMEOUT_FRACTION = 1 / 3  # From the commit until every rank has started.
TIMER_KEY = "isolation"


def compute_test_time(ledger: Ledger, handoff: Handoff) -> float:
    """Return when an urgent request next tests whether its awaited nodes are reachable."""
    if not handoff.untested_nodes or not handoff.assignment or handoff.assignment.demand.kind != "urgent":
        return math.inf
    return min(_compute_early_test_time(ledger, handoff), _compute_stall_test_time(ledger, handoff))


def _compute_early_test_time(ledger: Ledger, handoff: Handoff) -> float:
    if (
        handoff.early_test_step == handoff.report_request_step
        or len(handoff.awaited) > MAX_EARLY_TEST_NODE_COUNT
    ):
        return math.inf
    return handoff.report_request_time_s + EARLY_TEST_FRACTION * ledger.timeouts.substitution_timeout_s


def _compute_stall_test_time(ledger: Ledger, handoff: Handoff) -> float:
    delay_s = STALL_TEST_FRACTION * ledger.timeouts.substitution_timeout_s
    return max(handoff.progress_time_s, handoff.stall_test_time_s) + delay_s


def probe_awaited_nodes(ledger: Ledger, handoff: Handoff) -> None:
    """The early test skips a node that has acknowledged its question. The test after a stall does not."""
    now_s = ledger.now_s
    untested = {name: node for name, node in handoff.awaited.items() if name in handoff.untested_nodes}
    if is_early := now_s >= _compute_early_test_time(ledger, handoff):
        handoff.early_test_step, names = handoff.report_request_step, list(untested)
    else:
        # While few nodes have answered or failed, the others are probably busy.
        count = MIN_TESTED_NODE_COUNT + len(handoff.nodes) - len(handoff.awaited) + handoff.failure_count
        handoff.stall_test_time_s, names = now_s, list(itertools.islice(untested, count))
        for name in names:
            del untested[name]
    fraction = EARLY_ACK_TIMEOUT_FRACTION if is_early else ACK_TIMEOUT_FRACTION
    victim_fraction = (
        VICTIM_ACK_TIMEOUT_FRACTION if now_s + LAST_ROUND_S < handoff.cutoff_time_s else fraction
    )
    probe, victim_probe = (
        Probe(None, now_s, each * ledger.timeouts.substitution_timeout_s, is_conditional=is_early)
        for each in (fraction, victim_fraction)
    )
    handoff.untested_nodes = untested
    for name in names:
        state = handoff.awaited[name].state
        is_clean_victim = type(state) is Clean and state.signal_time_s >= handoff.opened_time_s
        ledger.send("agent", name, victim_probe if is_clean_victim else probe)


def probe_reachability(ledger: Ledger, nodes: list[Node], *, is_conditional: bool = False) -> None:
    """Quarantine those of `nodes` whose kernel does not acknowledge a probe.

    With `is_conditional`, a node that has acknowledged all earlier messages is sent nothing.
    """
    timeout_s = ledger.timeouts.substitution_timeout_s
    fraction = SAMPLE_ACK_TIMEOUT_FRACTION if is_conditional else ACK_TIMEOUT_FRACTION
    probe = Probe(None, ledger.now_s, fraction * timeout_s, is_conditional)
    for node in nodes[:MAX_EARLY_TEST_NODE_COUNT]:
        node.test_time_s = ledger.now_s
        ledger.send("agent", node.name, probe)


def _may_reconnect(ledger: Ledger, nodes: list[Node]) -> bool:
    """A node that has not reached a new leader is lost only after `node_timeout_s`."""
    is_unreported = any(node.name in ledger.liveness.unreported_names for node in nodes)
    return ledger.is_recovering or (is_unreported and ledger.count_unreported_nodes() > 0)


def watch_start(ledger: Ledger, run: Run, delay_s: float = 0.0) -> None:
    """Test the nodes whose ranks have not started. A lost one does not delay the answer to the request.

    If the leader is cut off after the proofs, a successor must send the Grants in time.
    """
    record, timeout_s = run.record, START_TIMEOUT_FRACTION * ledger.timeouts.substitution_timeout_s

    def check_start() -> None:
        if not run.starting_rank_count or not record.urgent or ledger.now_s >= run.deadline_time_s:
            return
        nodes = [run.nodes[name] for name, i in run.ranks.items() if record.rank_states[i] == "starting"]
        if reachable_nodes := [node for node in nodes if node.quarantine is None]:
            probe_reachability(ledger, reachable_nodes, is_conditional=True)
            if not delay_s:
                start_isolation_check(ledger)
        elif not _may_reconnect(ledger, nodes):
            excuse_starting_ranks(ledger, run)
        watch_start(ledger, run, min(delay_s + timeout_s / 4, ledger.timeouts.heartbeat_interval_s))

    ledger.timers.set(f"start/{run.owner}", ledger.now_s + max(delay_s, timeout_s), check_start)


def handle_unacknowledged_probe(ledger: Ledger, node: Node, nonce: float) -> None:
    check = ledger.liveness.isolation_check
    if node.answered_time_s >= nonce:
        return
    if _is_suspect(ledger, node, nonce):
        check = start_isolation_check(ledger)
        if _is_conclusive(ledger, node, nonce):
            check.suspects[node] = nonce
    if check and node in check.sample and nonce == check.probe_time_s:
        check.unreachable_nodes.add(node)
        if len(check.unreachable_nodes) >= ISOLATED_FRACTION * len(check.sample):
            if len(ledger.config.scheduler) > 1:  # A successor would empty the substitutes for nobody.
                check.suspects.clear()
            _end_check(ledger, check)


def record_answer(ledger: Ledger, check: IsolationCheck, node: Node) -> None:
    if node in check.sample and node.answered_time_s >= check.probe_time_s:
        check.reachable_nodes.add(node)
        if len(check.reachable_nodes) > (1 - ISOLATED_FRACTION) * len(check.sample):
            _end_check(ledger, check)


def start_isolation_check(ledger: Ledger) -> IsolationCheck:
    """Return the check in progress, or a new one. Its sample has only nodes that report in this term."""
    if ledger.liveness.isolation_check is None:
        check = ledger.liveness.isolation_check = IsolationCheck(
            ledger.now_s, dict.fromkeys(ledger.liveness.select_sample())
        )
        ack_timeout_s = SAMPLE_ACK_TIMEOUT_FRACTION * ledger.timeouts.substitution_timeout_s
        for node in check.sample:
            ledger.send("agent", node.name, Probe(nonce=ledger.now_s, ack_timeout_s=ack_timeout_s))
        _set_check_timer(ledger, check, remaining_count=2)
    return ledger.liveness.isolation_check


def quarantine_silent_nodes(ledger: Ledger, nodes: list[Node], demand_id: str | None) -> None:
    for node in nodes:
        ledger.set_quarantine(node, node.quarantine or SILENT)
    ledger.request_plan(due_scope=Scope.URGENT)
    ledger.record_event("quarantined", demand_id, nodes, detail=SILENT.reason)


def _is_suspect(ledger: Ledger, node: Node, nonce: float) -> bool:
    """Return whether the unacknowledged probe with `nonce` was a test, or followed an open question."""
    if nonce <= node.test_time_s:
        return node.quarantine is None and ledger.nodes.get(node.name) is node
    handoff = ledger.handoffs.get(node.demand_id or "")
    return handoff is not None and node.name in handoff.awaited and nonce >= node.question_time_s


def _is_conclusive(ledger: Ledger, node: Node, nonce: float) -> bool:
    """An emptying victim answered just before its revocation, so a short silence is more probably a stall.

    A substitute would cost further tasks, so only the test after the handoff's stall timeout counts.
    """
    handoff = ledger.handoffs.get(node.demand_id or "")
    is_victim = handoff is not None and type(node.state) is Fenced and node not in handoff.unconfirmed_nodes
    return nonce <= node.test_time_s or not is_victim


def _set_check_timer(ledger: Ledger, check: IsolationCheck, remaining_count: int) -> None:
    """The wait has two halves, because a slow commit can delay the probes beyond the first."""
    callback = functools.partial(_handle_check_timer, ledger, check, remaining_count - 1)
    ledger.timers.set(TIMER_KEY, ledger.now_s + ledger.timeouts.substitution_timeout_s / 2, callback)


def _handle_check_timer(ledger: Ledger, check: IsolationCheck, remaining_count: int) -> None:
    if remaining_count:
        _set_check_timer(ledger, check, remaining_count)
        return
    _end_check(ledger, check)


def _end_check(ledger: Ledger, check: IsolationCheck) -> None:
    ledger.liveness.isolation_check, ledger.outbox.has_handoff_report = None, True
    ledger.timers.cancel(TIMER_KEY)
    nodes_by_demand: dict[str | None, list[Node]] = {}
    for node, nonce in check.suspects.items():
        if node.answered_time_s < nonce and _is_suspect(ledger, node, nonce):
            nodes_by_demand.setdefault(node.demand_id, []).append(node)
    for demand_id, nodes in nodes_by_demand.items():
        quarantine_silent_nodes(ledger, nodes, demand_id)
