"""Which nodes can run an urgent request's command. A handoff asks each of its nodes before any is reclaimed.

A command that no node can run is rejected. A node that cannot run what most others can leaves service.
"""

import itertools
import math

from msgspec.structs import replace

from nodelease.protocol.containers import is_image_path
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.node import MAX_QUERY_LENGTH, ProgramAnswer, ProgramQuery
from nodelease.protocol.resources import UrgentSpec
from nodelease.scheduler import handoff
from nodelease.scheduler.entities import Node, ProgramCheck, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.run_ends import end_dependents, end_run
from nodelease.scheduler.ownership.states import Quarantine
from nodelease.scheduler.planning.demands import create_constraints
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.reconcile import close_handoff

SAMPLE_NODE_COUNT = 8  # They are asked if the handoff has no node, or after its first error.
SAMPLE_DELAY_S = 0.02
MAX_VERDICT_DELAY_S, MAX_VERDICT_DEADLINE_FRACTION = 2.0, 0.25
RETENTION_S = 10.0  # After the request's answer. An agent reports a hung lookup only after 2 s.
FAULT_DELAY_S = 0.25  # From an error until the answers are compared.
ABLE_NODES_PER_FAULTY_NODE = 2
MAX_FAULTY_FRACTION = 0.05  # Of all nodes, because the command is a user's.
MIN_RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S = 1.0, 5.0
MAX_ERROR_LENGTH = 600
LOADER_VARIABLE_NAMES = ("LD_LIBRARY_PATH", "LD_PRELOAD", "LD_AUDIT")


def _build_query(query_id: int, user: str, command: Command, image: str | None) -> ProgramQuery | None:
    """Return None if no message can carry the query: it is too long, or not UTF-8."""
    if not command.argv:
        return None
    variables = unpack_variables(command.inheritance) | command.environment
    loader_variables = {name: variables[name] for name in LOADER_VARIABLE_NAMES if name in variables}
    program, directory, search_path = command.argv[0], command.working_directory, variables.get("PATH")
    image_path = image if image and is_image_path(image) else None
    paths = (search_path or "") + "".join(loader_variables.values()) + (image_path or "")
    if not paths.isprintable() or len(program) + len(directory) + len(paths) > MAX_QUERY_LENGTH:
        return None
    return ProgramQuery(query_id, user, program, directory, search_path, None, image_path, loader_variables)


def start_check(ledger: Ledger, spec: UrgentSpec, user: str, run: Run | None) -> ProgramCheck | None:
    """`run` is None for a dry run. Return None if the command cannot be checked."""
    command = spec.command
    if spec.container is not None and ledger.config.container is not None:  # The program is in the image.
        command = replace(command, argv=ledger.config.container.command)
    if spec.is_batch_script:
        return None
    if (query := _build_query(next(ledger.query_ids), user, command, spec.container)) is None:
        return None
    check = ledger.program_checks[query.id] = ProgramCheck(query, spec, run)
    delay_s = min(MAX_VERDICT_DELAY_S, MAX_VERDICT_DEADLINE_FRACTION * spec.deadline_s)

    def ask_sample_if_unused() -> None:
        if not (check.question_times_s or check.is_decided):
            _ask_sample(ledger, check)

    ledger.timers.set(f"sample/{query.id}", ledger.now_s + SAMPLE_DELAY_S * bool(run), ask_sample_if_unused)
    ledger.timers.set(f"verdict/{query.id}", ledger.now_s + delay_s, lambda: _decide_check(ledger, check))
    _retain_check(ledger, check)
    return check


def start_run_check(ledger: Ledger, run: Run) -> None:
    """Call it when `run` becomes a demand: at its submission, at a restart, and in a new term."""
    if (urgent := run.record.urgent) and urgent.checks_program and run.record.state == "starting":
        run.program_check = start_check(ledger, urgent.spec, run.record.user, run)


def _retain_check(ledger: Ledger, check: ProgramCheck) -> None:
    """Forget `check` `RETENTION_S` after it was last seen to be in use."""
    run = check.run
    is_pending = run is not None and run.program_check is check and run.record.state == "starting"
    is_in_use = is_pending or not check.is_decided or bool(check.faulty_nodes)

    def expire_check() -> None:
        if is_in_use or check.faulty_nodes:
            _retain_check(ledger, check)
            return
        del ledger.program_checks[check.query.id]
        if run is not None and run.program_check is check:
            run.program_check = None

    ledger.timers.set(f"retention/{check.query.id}", ledger.now_s + RETENTION_S, expire_check)


def _ask_sample(ledger: Ledger, check: ProgramCheck) -> None:
    ledger.availability.refresh()
    constraints, check.has_sample = create_constraints(check.spec), True
    nodes = (
        node
        for kind, members in ledger.availability.all_nodes.by_kind.items()
        if kind.health == "usable" and constraints.matches_kind(kind)
        for node in members
        if node not in check.question_times_s
    )
    ledger.send_probes(list(itertools.islice(nodes, SAMPLE_NODE_COUNT)), check)
    if not check.question_times_s:
        _decide_check(ledger, check)


def apply_answer(ledger: Ledger, nodes: list[Node], answer: ProgramAnswer) -> None:
    """Apply the `answer` that each of `nodes` has sent."""
    check = ledger.program_checks.get(answer.query_id)
    if check is None or not (nodes := [node for node in nodes if node in check.question_times_s]):
        return
    if not answer.error:
        ledger.liveness.round_trips_s.append(ledger.now_s - check.question_times_s[nodes[-1]])
        check.able_nodes.update(nodes)
        for node in nodes if check.errors or check.hung_nodes or check.faulty_nodes else ():
            check.errors.pop(node, None)
            check.hung_nodes.pop(node, None)
            _restore_node(ledger, check, node)
    else:
        errors = check.hung_nodes if answer.is_pending else check.errors
        errors |= dict.fromkeys(nodes, answer.error[:MAX_ERROR_LENGTH])
        check.able_nodes.difference_update(nodes)
    if (check.errors or check.hung_nodes) and any(node not in check.faulty_nodes for node in nodes):
        time_s = ledger.now_s + FAULT_DELAY_S
        ledger.timers.set(f"faults/{answer.query_id}", time_s, lambda: _remove_faulty_nodes(ledger, check))
        if not check.has_sample and len(check.able_nodes) < ABLE_NODES_PER_FAULTY_NODE:
            _ask_sample(ledger, check)
    if check.able_nodes or len(check.errors) == len(check.question_times_s):
        _decide_check(ledger, check)
    if answer.is_pending:
        return
    own_handoff = ledger.handoffs.get(check.topic)
    if own_handoff and own_handoff.assignment and own_handoff.assignment.counted_nodes:
        ledger.request_plan()  # Its victims wait for these answers too.
    nodes = [
        node for node in nodes if node.demand_id and ledger.handoffs[node.demand_id].program_check is check
    ]
    for node in nodes:
        if answer.error:
            ledger.withhold_node(node)
            ledger.request_plan(due_scope=Scope.URGENT)
        elif node.answered_time_s < (question_time_s := check.question_times_s[node]):
            node.answered_time_s = question_time_s
    if not answer.error:
        handoff.apply_answers(ledger, nodes)


def _decide_check(ledger: Ledger, check: ProgramCheck) -> None:
    """Reject the command if some nodes cannot run it, and none has answered that it can."""
    if check.is_decided:
        return
    check.is_decided, run = True, check.run
    ledger.timers.cancel(f"verdict/{check.query.id}")
    ledger.outbox.topics[check.topic] = None
    if check.able_nodes or not check.errors:
        return
    reason = (
        f"{check.describe_error()}; no task was killed. If it will exist by the start, pass "
        "--no-program-check (check_program=false in the SDK and over HTTP)"
    )
    if run is None:
        check.rejection = reason
    elif run.record.state == "starting" and run.program_check is check:
        if run.owner in ledger.handoffs:
            close_handoff(ledger, ledger.handoffs[run.owner])
        if check.is_first_call_waiting:
            check.rejection = reason
            _delete_run(ledger, run, reason)
        else:
            end_run(ledger, run, "refused", check.describe_error())


def _delete_run(ledger: Ledger, run: Run, reason: str) -> None:
    """No client has seen `run`, so its id is free for the corrected command."""
    run.record.state, run.record.reason = "refused", reason
    ledger.record_event("rejected", run.owner, detail=reason)
    ledger.mark_run(run)
    ledger.delete(run.record)
    del ledger.runs[run.owner], ledger.owners[run.owner], ledger.open_runs[run.owner]
    end_dependents(ledger, run)


def _remove_faulty_nodes(ledger: Ledger, check: ProgramCheck) -> None:
    """A quarantine ends no ownership, so the node's tasks run on."""
    errors = check.hung_nodes | check.errors
    if check.run is None or len(check.able_nodes) < ABLE_NODES_PER_FAULTY_NODE * len(errors):
        return
    faulty_count = sum(node.start_fault is not None for node in ledger.quarantined_nodes)
    max_count = math.ceil(MAX_FAULTY_FRACTION * len(ledger.nodes)) - faulty_count
    nodes = [node for node in errors if node.start_fault is None and ledger.nodes.get(node.name) is node]
    for node in nodes[: max(0, max_count)]:
        reason = f"it cannot start {check.run.owner}, unlike other nodes: {errors[node]}"
        node.start_fault = check.faulty_nodes[node] = Quarantine("start_fault", reason)
        ledger.set_quarantine(node, node.quarantine or node.start_fault)
        ledger.record_event("quarantined", node.owner, [node], detail=reason)
        _set_retry_timer(ledger, check, node, ledger.now_s)


def _set_retry_timer(ledger: Ledger, check: ProgramCheck, node: Node, fault_time_s: float) -> None:
    """The fault also expires, because the command may have been deleted on all nodes meanwhile."""
    expiry_time_s = fault_time_s + ledger.policy.fault_exclusion_s

    def ask_again() -> None:
        is_current = ledger.nodes.get(node.name) is node and node.start_fault is check.faulty_nodes.get(node)
        if is_current and node.start_fault and ledger.now_s < expiry_time_s:
            ledger.send_probes([node], check)
            _set_retry_timer(ledger, check, node, fault_time_s)
        else:
            check.hung_nodes.pop(node, None)
            _restore_node(ledger, check, node)

    interval_s = min(max(MIN_RETRY_INTERVAL_S, (ledger.now_s - fault_time_s) / 2), MAX_RETRY_INTERVAL_S)
    time_s = min(ledger.now_s + interval_s, expiry_time_s)
    ledger.timers.set(f"start_fault/{check.query.id}/{node.name}", time_s, ask_again)


def _restore_node(ledger: Ledger, check: ProgramCheck, node: Node) -> None:
    fault = check.faulty_nodes.pop(node, None)
    if fault is not None and fault is node.start_fault and ledger.nodes.get(node.name) is node:
        ledger.clear_start_fault(node)
        ledger.record_event("resumed", None, [node], detail="its failure to start a command has ended")
