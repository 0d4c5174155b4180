"""The end of a run: stopping its ranks, its final state, and the report of its first failure."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.host_lists import format_host_list
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import RankState, RunState
from nodelease.scheduler.accounting.meters import close_meter, credit_preempted_job
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.dependencies import RunEnd, has_concluded, propagate_end
from nodelease.scheduler.owners.run_history import archive_run
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.ownership.transitions import (
    SIGTERM,
    AssignRequest,
    apply_event,
    fence_nodes,
    resend_terms,
)
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import RankFailure, RunRecord

CANCEL_NOTICE_S = 2.0  # From SIGTERM to SIGKILL when a running command is released or cancelled.
INTERRUPTION_REASON = (
    "the warning of its walltime reached other processes than the main one, or its walltime ended the wait "
    "for them, so exit code 0 is no proof of complete results"
)
RESTORE_REASON = "the store was restored, and it may have run since the backup; submit it again if needed"


def stop_ranks(ledger: Ledger, run: Run, notice_s: float, signal_number: int = SIGTERM) -> list[Node]:
    """Fence all nodes of `run`, and return them."""
    nodes = list(run.nodes.values())
    _fence_ranks(ledger, run, nodes, notice_s, signal_number)
    ledger.preemptible_jobs.pop(run.owner, None)
    run.stopping_ranks |= run.ranks
    run.ranks, run.starting_rank_count = {}, 0
    run.unconfirmed_names.clear()
    return nodes


def _fence_ranks(ledger: Ledger, run: Run, nodes: list[Node], notice_s: float, signal_number: int) -> None:
    """An open rank stays open until its node is proven empty."""
    open_nodes = [node for node in nodes if node.name in run.ranks]
    fence_nodes(ledger, [node for node in nodes if node.name not in run.ranks], ledger.now_s)
    fence_nodes(ledger, open_nodes, ledger.now_s + notice_s, signal_number)
    ledger.stopping_runs |= {node.name: run for node in open_nodes}
    run.stopping_ranks |= {node.name: run.ranks.pop(node.name) for node in open_nodes}
    ledger.mark_run(run)


def find_released_nodes(ledger: Ledger, run: Run, names: list[str]) -> list[Node]:
    """Return those of `names` that `run` still has. Raise if it never had one of them."""
    record = run.record
    if record.state == "starting" or (run.transfer and run.owner in ledger.open_runs):
        state = "a batch script" if run.transfer else "waiting for its nodes"
        raise ConflictError(f"{run.owner} is {state}, so it can only be released as a whole")
    if foreign_names := sorted(set(names).difference(record.nodes)):
        host_list = format_host_list(validate_name("nodes", name) for name in foreign_names[:20])
        raise InvalidInputError(f"{run.owner} was not granted the nodes {host_list}")
    return [run.nodes[name] for name in dict.fromkeys(names) if name in run.nodes]


def is_complete_release(run: Run, names: list[str]) -> bool:
    """Return whether the release of `names` leaves no rank that could decide the result."""
    record = run.record
    kept_names = {name for index, name in enumerate(record.nodes) if index not in record.released_ranks}
    return bool(run.ranks) and kept_names.issubset(names)


def release_ranks(ledger: Ledger, run: Run, nodes: list[Node]) -> None:
    """Kill the command on `nodes`, which are not all of its ranks. The others decide the result."""
    record, indices = run.record, {run.ranks[node.name] for node in nodes if node.name in run.ranks}
    if record.spec.is_once and 0 in indices:
        raise ConflictError(
            f"node {record.nodes[0]} runs the command of {run.owner}; release the request as a whole"
        )
    if record.is_world and indices and not record.spec.is_once:
        raise ConflictError(
            f"the ranks of {run.owner} form one MPI world, which would fail without one of them; "
            "let those ranks exit, or release the request as a whole"
        )
    record.released_ranks |= indices
    _fence_ranks(ledger, run, nodes, CANCEL_NOTICE_S, SIGTERM)
    run.unconfirmed_names.intersection_update(run.ranks)
    if (first_name := record.nodes[0]) in run.ranks:  # It tells the run's processes where steps can start.
        resend_terms(ledger, [run.nodes[first_name]])
        run.unconfirmed_names.add(first_name)
    ledger.record_event("released", run.owner, nodes, detail="by a user")


def preempt_job(ledger: Ledger, job: Run, request: Run, kill_time_s: float) -> None:
    """`finish_run` queues `job` again, unless its ranks turn out to have exited before the signal."""
    job.record.preempting_owner = request.owner
    nodes = stop_ranks(ledger, job, max(0.0, kill_time_s - ledger.now_s), job.record.spec.signal_number)
    ledger.record_event("preempted", job.owner, nodes, detail=f"for {request.owner}")
    if urgent := request.record.urgent:
        urgent.preempted_jobs.append(job.record.spec.id)
        ledger.save(request.record)


def kill_lost_ranks(ledger: Ledger, run: Run, names: Iterable[str]) -> None:
    """End the commands that may still run on the lost ones of `names`, as soon as those are reached."""
    for name in names:
        node = ledger.nodes.get(name)
        if node and isinstance(node.state, Fenced) and node.state.epoch == run.record.lost_epochs.get(name):
            fence_nodes(ledger, [node], min(ledger.now_s + CANCEL_NOTICE_S, node.state.kill_time_s))


def kill_fenced_ranks(ledger: Ledger, run: Run) -> None:
    """Cancel the ranks that are lost or in a longer notice. For an array, cancel those of its jobs."""
    runs, record, kill_time_s = [run], run.record, ledger.now_s + CANCEL_NOTICE_S
    if record.spec.array is not None:  # `run.elements` lacks the jobs that have failed.
        runs = [
            job
            for job in ledger.runs.values()
            if job.record.array_owner == run.owner and job.record.sequence > record.sequence
        ]
    for each in runs:
        kill_lost_ranks(ledger, each, each.record.lost_epochs)
        nodes = filter(None, map(ledger.nodes.get, each.stopping_ranks))
        late_nodes = [n for n in nodes if isinstance(n.state, Fenced) and n.state.kill_time_s > kill_time_s]
        fence_nodes(ledger, late_nodes, kill_time_s)


def end_run(ledger: Ledger, run: Run, state: RunState, reason: str | None) -> None:
    """Give `run` its final state. The supervision timer stays while `run.stopping_ranks` has entries."""
    _set_final_state(ledger, run, state, reason)
    if not run.stopping_ranks:
        finish_run(ledger, run)


def _set_final_state(ledger: Ledger, run: Run, state: RunState, reason: str | None) -> None:
    record = run.record
    if state == "refused" and record.restart_count:  # Its grant was final.
        state, reason = "failed", f"{record.reason}; restart {record.restart_count} got no nodes: {reason}"
    elif state == "refused" and record.generation_base < ledger.generation_base:
        state, reason = "failed", f"it may have run before the store was restored; since then: {reason}"
    charge = close_meter(ledger, run)
    record.state, record.reason, record.end_time_s = state, reason, ledger.now_s
    if state == "refused" and record.urgent and run.transfer and run.transfer.nodes:
        record.urgent.secured_node_count = 0  # The batch system did not pass them on.
    if run.pilot:
        _leave_pilot(ledger, run, run.pilot)
    nodes = stop_ranks(ledger, run, CANCEL_NOTICE_S)
    ledger.timers.cancel(f"return/{run.owner}")
    ledger.waiting.pop(run.owner, None)
    del ledger.open_runs[run.owner]
    ledger.record_event(record.reported_state, run.owner, nodes, detail=reason or "", charge=charge)


def _leave_pilot(ledger: Ledger, run: Run, pilot: Pilot) -> None:
    """A resize that is not granted leaves the pilot as it was."""
    record = run.record
    if record.urgent and record.state == "refused":
        record.urgent.secured_node_count += run.kept_node_count
    if pilot.record.state == "starting":
        pilot.record.reason = f"{run.owner} is {record.state}: {record.reason}"
    apply_event(ledger, list(run.nodes.values()), AssignRequest(None))
    ledger.mark_pilot(pilot)
    del pilot.requests[run.owner]
    run.pilot = None


def end_restored_demands(ledger: Ledger) -> None:
    """End the runs that wait in a restored backup. Only their users can know whether they have run since.

    A batch script that has its nodes is left to the batch system, which starts it at most once.
    """
    for run in list(ledger.open_runs.values()):
        is_open = run.owner in ledger.open_runs  # It may have ended with its array or its dependency.
        is_waiting = run.record.state != "running" and not run.elements  # An array ends with its jobs.
        if is_open and is_waiting and not (run.transfer and run.transfer.nodes):
            end_run(ledger, run, "failed", RESTORE_REASON)


def end_dependents(ledger: Ledger, *runs: Run) -> None:
    """Each of `runs` has its final state, and no open rank. A chain of any length needs no recursion."""

    def iterate_ends(runs: Iterable[Run]) -> Iterator[RunEnd]:
        for run in runs:
            yield from propagate_end(ledger, run)

    stack = [iterate_ends(runs)]
    while stack:
        if (end := next(stack[-1], None)) is None:
            stack.pop()
        elif (run := end[0]).owner in ledger.open_runs:
            _set_final_state(ledger, *end)
            if not run.stopping_ranks:
                stack.append(iterate_ends(_archive_ended_run(ledger, run)))


def _archive_ended_run(ledger: Ledger, run: Run) -> list[Run]:
    """Return the runs whose dependents may now end or start."""
    _cancel_rank_timers(ledger, run)
    ledger.mark_run(run)
    oldest = archive_run(ledger, run)  # No next leader would find it, so its logs are not awaited.
    return [*([oldest] if oldest else []), *([] if run.syncing_ranks else [run])]


def _cancel_rank_timers(ledger: Ledger, run: Run) -> None:
    for timer_kind in ("supervision", "walltime"):
        ledger.timers.cancel(f"{timer_kind}/{run.owner}")


def end_log_wait(ledger: Ledger, run: Run) -> None:
    """The logs that are still awaited stay marked as incomplete."""
    for name in list(run.syncing_ranks):
        remove_syncing_rank(ledger, run, name)


def remove_syncing_rank(ledger: Ledger, run: Run, name: str) -> None:
    del run.syncing_ranks[name]
    runs = ledger.syncing_runs.pop(name, {})
    if other_runs := {owner: each for owner, each in runs.items() if each is not run}:
        ledger.syncing_runs[name] = other_runs
    if run.syncing_ranks:
        return
    ledger.timers.cancel(f"logs/{run.owner}")
    ledger.outbox.topics[run.owner] = None
    if ledger.runs.get(run.owner) is run:  # It may have left the history.
        ledger.save(run.record)
        if has_concluded(ledger, run):
            end_dependents(ledger, run)


def finish_run(ledger: Ledger, run: Run) -> None:
    """Conclude `run`, none of whose ranks is open any more."""
    if run.owner not in ledger.open_runs:
        end_dependents(ledger, *_archive_ended_run(ledger, run))
        return
    _cancel_rank_timers(ledger, run)
    if run.record.needs_restart and run.record.epoch < ledger.generation_base:
        end_run(ledger, run, "failed", RESTORE_REASON)
    elif run.record.needs_restart:
        _restart_run(ledger, run)
    elif reason := _describe_failures(run.record):
        end_run(ledger, run, "failed", reason)
    elif run.record.is_interrupted:
        end_run(ledger, run, "failed", INTERRUPTION_REASON)
    else:
        count = len(run.record.released_ranks)
        end_run(ledger, run, "succeeded", f"it was released early on {count} nodes" if count else None)


def _restart_run(ledger: Ledger, run: Run) -> None:
    """Make `run` a demand again. Its `nodes` remain those of its latest start, and it has no ranks."""
    record, failure = run.record, run.record.first_failure
    end_log_wait(ledger, run)
    stop_ranks(ledger, run, 0.0)  # Finished nodes that have not gone back yet.
    ledger.timers.cancel(f"return/{run.owner}")
    lost_names = [
        name for name, state in zip(record.nodes, record.rank_states, strict=True) if state == "lost"
    ]
    record.reason = failure.description if failure else None
    if record.preempting_owner:
        record.reason, record.preempting_owner = f"a preemption for {record.preempting_owner}", None
        record.preemption_count += 1
        credit_preempted_job(ledger, run)
    if record.released_ranks:
        record.spec = replace(record.spec, nodes=len(record.nodes) - len(record.released_ranks))
        record.released_ranks = set()
    record.restart_count, record.restart_time_s = record.restart_count + 1, ledger.now_s
    record.rank_states, record.exit_codes, record.output_errors = [], [], {}
    record.is_interrupted, record.kill_reasons, record.log_sizes_bytes = False, {}, {}
    record.usages = {}
    record.first_failure, record.is_world, record.end_time_s = None, False, None
    if record.urgent:
        record.state, record.urgent.clock_id = "starting", ledger.clock_id
        run.probe_time_s = None  # A refusal of this start needs its own probes.
        ledger.outbox.restarted_runs.append(run)
        ledger.request_plan(f"{run.owner} restarts", Scope.URGENT)
    else:
        record.state, ledger.waiting[run.owner] = "queued", run
    ledger.record_event("restarted", run.owner, detail=record.reason or "")
    ledger.events[-1].nodes = lost_names  # Also those that have left the ledger.
    ledger.mark_run(run)


def describe_rank_end(record: RunRecord, index: int, state: RankState) -> str:
    """Name the ranks of the node at `index` and how they ended."""
    cause = f"exit code {record.exit_codes[index]}" if state == "exited" else state.replace("_", " ")
    rank_count = record.spec.ranks_per_node
    ranks = f"rank {index}"
    if record.spec.is_once:
        ranks = f"node {index}" if index else "rank 0"
    elif rank_count > 1:
        ranks = f"ranks {index * rank_count}-{(index + 1) * rank_count - 1}"
    return f"{ranks} on {record.nodes[index]}: {cause}"


def _describe_failures(record: RunRecord) -> str | None:
    """Return the first cause, and then its extent. Return None if the run has succeeded."""
    failed_indices = [
        index
        for index, state in enumerate(record.rank_states)
        if state != "killed" and record.exit_codes[index] != 0 and index not in record.released_ranks
    ]
    failure = record.first_failure
    if failure is None:
        if not failed_indices or (record.spec.is_once and record.exit_codes[0] == 0):
            return None
        index = failed_indices[0]  # Release 0.3.1 stored no `first_failure`.
        failure = RankFailure(0.0, describe_rank_end(record, index, record.rank_states[index]))
    parts = [failure.description]
    if len(failed_indices) > 1:
        parts.append(f"the command failed on {len(failed_indices)} of {len(record.nodes)} nodes")
    killed_indices = {index for index, state in enumerate(record.rank_states) if state == "killed"}
    if not record.spec.is_once and (killed_count := len(killed_indices - record.released_ranks)):
        parts.append(f"it was then killed on {killed_count} of {len(record.nodes)} nodes")
    return "; ".join(parts)
