"""Which nodes can run an urgent request's command. A handoff asks each of its nodes before any is reclaimed.

A node that fails the check, or while it hangs in it, is excluded for that request alone, as if it lacked a
label. A survey then asks further nodes in growing rounds, until enough have passed. A command is rejected
only after all were asked.
"""

import itertools
from collections.abc import Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from nodelease.protocol.containers import is_image_path
from nodelease.protocol.inheritance import find_variables
from nodelease.protocol.message import Command
from nodelease.protocol.node import MAX_QUERY_LENGTH, ProgramAnswer, ProgramQuery
from nodelease.protocol.resources import UrgentSpec
from nodelease.scheduler import handoff
from nodelease.scheduler.entities import Node, ProgramCheck, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.run_ends import end_dependents, end_run
from nodelease.scheduler.planning.demands import create_constraints
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.reconcile import close_handoff

SURVEY_DELAY_S = 0.02  # A request that has no handoff by then starts a survey.
MIN_ROUND_NODE_COUNT, MAX_ROUND_NODE_COUNT = 8, 5000
ROUND_NODES_PER_ERROR = 8
ROUND_TIMEOUT_S = 0.05  # The next round then starts without the outstanding answers.
MAX_VERDICT_DELAY_S, MAX_VERDICT_DEADLINE_FRACTION = 2.0, 0.25
RETENTION_S = 10.0  # After the request's answer. An agent reports a hung lookup only after 2 s.
RETRY_INTERVAL_S = 3.0
MAX_ERROR_LENGTH = 600
LOADER_VARIABLE_NAMES = ("LD_LIBRARY_PATH", "LD_PRELOAD", "LD_AUDIT")
MAX_ARGUMENT_COUNT, MAX_ARGUMENTS_LENGTH = 256, 4096  # Each candidate node gets the query.


def _select_path_arguments(argv: Sequence[str]) -> tuple[str, ...]:
    """Return those that a node compares with its private directories. The start compares all."""
    arguments, length = [], 0
    for argument in argv[1 : MAX_ARGUMENT_COUNT + 1]:
        if length + len(argument) <= MAX_ARGUMENTS_LENGTH and "/" in argument and argument.isprintable():
            arguments.append(argument)
            length += len(argument)
    return tuple(arguments)


def _build_query(query_id: int, user: str, command: Command, spec: UrgentSpec) -> ProgramQuery | None:
    """Return None if no message can carry the query: it is too long, or not UTF-8."""
    if not command.argv:
        return None
    variables = find_variables(command.inheritance, ("PATH", *LOADER_VARIABLE_NAMES)) | command.environment
    loader_variables = {name: variables[name] for name in LOADER_VARIABLE_NAMES if name in variables}
    program, directory, search_path = command.argv[0], command.working_directory, variables.get("PATH")
    image_path = spec.container if spec.container and is_image_path(spec.container) else None
    paths = (search_path or "") + "".join(loader_variables.values()) + (image_path or "")
    if not paths.isprintable() or len(program) + len(directory) + len(paths) > MAX_QUERY_LENGTH:
        return None
    arguments = _select_path_arguments(spec.command.argv)
    return ProgramQuery(
        query_id, user, program, directory, search_path, None, image_path, loader_variables, arguments
    )


def start_check(ledger: Ledger, spec: UrgentSpec, user: str, run: Run | None) -> ProgramCheck | None:
    """`run` is None for a dry run. Return None if the command cannot be checked."""
    command = spec.command
    if spec.container is not None and ledger.config.container is not None:  # The program is in the image.
        command = replace(command, argv=ledger.config.container.command)
    if spec.is_batch_script:
        return None
    if (query := _build_query(next(ledger.query_ids), user, command, spec)) is None:
        return None
    check = ledger.program_checks[query.id] = ProgramCheck(query, spec, run)

    def survey_if_unused() -> None:
        if not check.question_times_s:
            _start_survey(ledger, check)

    ledger.timers.set(f"round/{query.id}", ledger.now_s + SURVEY_DELAY_S * bool(run), survey_if_unused)
    ledger.timers.set(
        f"verdict/{query.id}", ledger.now_s + _compute_timeout(spec), lambda: _decide_check(ledger, check)
    )
    _retain_check(ledger, check)
    return check


def _compute_timeout(spec: UrgentSpec) -> float:
    return min(MAX_VERDICT_DELAY_S, MAX_VERDICT_DEADLINE_FRACTION * spec.deadline_s)


def start_run_check(ledger: Ledger, run: Run) -> None:
    """Call it when `run` becomes a demand: at its submission, at a restart, and in a new term."""
    if (urgent := run.record.urgent) and urgent.checks_program and run.record.state == "starting":
        run.program_check = start_check(ledger, urgent.spec, run.record.user, run)


def _is_outdated(check: ProgramCheck) -> bool:
    """Return whether the request of `check` no longer waits for nodes, or has a later check."""
    return (run := check.run) is not None and (
        run.program_check is not check or run.record.state != "starting"
    )


def _retain_check(ledger: Ledger, check: ProgramCheck) -> None:
    """Forget `check` `RETENTION_S` after it was last seen to be in use."""
    run = check.run
    is_in_use = (run is not None and not _is_outdated(check)) or not check.is_decided

    def expire_check() -> None:
        if is_in_use:
            _retain_check(ledger, check)
            return
        del ledger.program_checks[check.query.id]
        if check.excludes_nodes:
            ledger.availability.set_query_failure(check.failed_nodes, check.query.id, has_failed=False)
        if run is not None and run.program_check is check:
            run.program_check = None

    ledger.timers.set(f"retention/{check.query.id}", ledger.now_s + RETENTION_S, expire_check)


def _iterate_unasked_nodes(ledger: Ledger, check: ProgramCheck) -> Iterator[Node]:
    """Those that a request can have come first."""
    ledger.availability.refresh()
    constraints = create_constraints(check.spec)
    return (
        node
        for groups in ledger.availability.groups.values()
        for nodes in groups.values()
        for kind, members in nodes.by_kind.items()
        if kind.health == "usable" and constraints.matches_kind(kind)
        for node in members
        if node not in check.question_times_s
    )


def _start_survey(ledger: Ledger, check: ProgramCheck) -> None:
    if not check.is_surveying:
        check.is_surveying, end_time_s = True, ledger.now_s + _compute_timeout(check.spec)
        ledger.timers.set(f"survey/{check.query.id}", end_time_s, lambda: _end_survey(ledger, check))
        _set_round_timer(ledger, check)
    _continue_survey(ledger, check)


def _set_round_timer(ledger: Ledger, check: ProgramCheck) -> None:
    def start_round() -> None:
        _continue_survey(ledger, check, is_overdue=True)

    ledger.timers.set(f"round/{check.query.id}", ledger.now_s + ROUND_TIMEOUT_S, start_round)


def _continue_survey(ledger: Ledger, check: ProgramCheck, *, is_overdue: bool = False) -> None:
    """While no node has failed, a request needs only one answer, and a dry run one round."""
    required_count = check.spec.nodes
    if not check.errors:
        required_count = 1 if check.run else min(required_count, MAX_ROUND_NODE_COUNT)
    missing_count = required_count - len(check.able_nodes)
    is_answered = len(check.able_nodes) + len(check.errors) == len(check.question_times_s)
    if missing_count <= 0 or _is_outdated(check):
        _end_survey(ledger, check)
    elif is_answered or is_overdue:
        count = max(MIN_ROUND_NODE_COUNT, missing_count, ROUND_NODES_PER_ERROR * len(check.errors))
        nodes = list(
            itertools.islice(_iterate_unasked_nodes(ledger, check), min(count, MAX_ROUND_NODE_COUNT))
        )
        ledger.send_probes(nodes, check)
        if nodes or ledger.is_recovering:  # A new leader does not know yet which nodes are usable.
            _set_round_timer(ledger, check)
        elif is_answered:
            _end_survey(ledger, check)


def _end_survey(ledger: Ledger, check: ProgramCheck) -> None:
    check.is_surveying = False
    ledger.timers.cancel(f"round/{check.query.id}")
    ledger.timers.cancel(f"survey/{check.query.id}")
    _decide_check(ledger, check)
    if check.run and check.errors and not _is_outdated(check):  # Its refusal waits for the survey.
        ledger.request_plan(due_scope=Scope.URGENT)


def apply_answer(ledger: Ledger, nodes: list[Node], answer: ProgramAnswer) -> None:
    """Apply the `answer` that each of `nodes` has sent."""
    check = ledger.program_checks.get(answer.query_id)
    if check is None or not (nodes := [node for node in nodes if node in check.question_times_s]):
        return
    _record_answer(ledger, check, nodes, answer)
    if check.run and check.able_nodes:
        _decide_check(ledger, check)
    if check.is_surveying or (answer.error and (check.run or not check.is_decided)):
        _start_survey(ledger, check)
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
        elif node.answered_time_s < (question_time_s := check.question_times_s[node]):
            node.answered_time_s = question_time_s
    if not answer.error:
        handoff.apply_answers(ledger, nodes)


def _record_answer(ledger: Ledger, check: ProgramCheck, nodes: list[Node], answer: ProgramAnswer) -> None:
    if answer.error:
        errors = check.hung_nodes if answer.is_pending else check.errors
        errors |= dict.fromkeys(nodes, answer.error[:MAX_ERROR_LENGTH])
        check.able_nodes.difference_update(nodes)
        for node in () if answer.is_pending else nodes:
            check.hung_nodes.pop(node, None)
        if answer.is_pending and check.run and (key := f"retry/{answer.query_id}") not in ledger.timers:
            ledger.timers.set(key, ledger.now_s + RETRY_INTERVAL_S, partial(_ask_hung_nodes, ledger, check))
        _report_failures(ledger, check, nodes)
        return
    ledger.liveness.round_trips_s.append(ledger.now_s - check.question_times_s[nodes[-1]])
    check.able_nodes.update(nodes)
    if check.excludes_nodes and (
        recovered_nodes := [n for n in nodes if n in check.errors or n in check.hung_nodes]
    ):
        ledger.availability.set_query_failure(recovered_nodes, check.query.id, has_failed=False)
        ledger.request_plan(due_scope=Scope.URGENT)
    for node in nodes if check.errors or check.hung_nodes or ledger.lookup_faults else ():
        check.errors.pop(node, None)
        check.hung_nodes.pop(node, None)
        if (fault := ledger.lookup_faults.get(node)) and replace(fault[0], id=answer.query_id) == check.query:
            del ledger.lookup_faults[node]


def _ask_hung_nodes(ledger: Ledger, check: ProgramCheck) -> None:
    """An agent can have dropped the query, at its limit of threads or with its lookup process."""
    if not _is_outdated(check):
        ledger.send_probes(list(check.hung_nodes), check)


def _report_failures(ledger: Ledger, check: ProgramCheck, nodes: list[Node]) -> None:
    """Tell the planner and `status`. That waits for the verdict, because a typo fails on every node."""
    if not check.is_decided or check.rejection or not nodes:
        return
    if not _is_outdated(check):
        ledger.availability.set_query_failure(nodes, check.query.id, has_failed=True)
        is_first, check.excludes_nodes = not check.excludes_nodes, True
        if check.run:
            if is_first:
                ledger.mark_run(check.run)  # Its demand has other constraints now.
            ledger.request_plan(due_scope=Scope.URGENT)
    if check.run is None or not check.able_nodes:
        return
    for node in nodes:
        error = check.errors.get(node) or check.hung_nodes[node]
        warning = f"node {node.name} could not start {check.run.owner}, unlike other nodes: {error}"
        ledger.lookup_faults[node] = (check.query, warning)
        expiry_time_s = ledger.now_s + ledger.policy.fault_exclusion_s
        ledger.timers.set(f"lookup_fault/{node.name}", expiry_time_s, partial(_forget_fault, ledger, node))


def _forget_fault(ledger: Ledger, node: Node) -> None:
    ledger.lookup_faults.pop(node, None)


def _decide_check(ledger: Ledger, check: ProgramCheck) -> None:
    """Reject the command if some nodes cannot run it, all were asked, and none has answered that it can."""
    if check.is_decided:
        return
    check.is_decided, run = True, check.run
    ledger.timers.cancel(f"verdict/{check.query.id}")
    ledger.outbox.topics[check.topic] = None
    if check.able_nodes or not check.errors or next(_iterate_unasked_nodes(ledger, check), None):
        _report_failures(ledger, check, check.failed_nodes)
        return
    reason = (
        f"{check.describe_error()}; no task was killed. If it will exist by the start, pass "
        "--no-program-check (check_program=false in the SDK and over HTTP)"
    )
    if run is None:
        check.rejection = reason
    elif not _is_outdated(check):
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
