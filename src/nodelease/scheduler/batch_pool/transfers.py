"""Transfers: urgent requests whose clean nodes go to a job of the batch system instead of a command.

    submitted -> the bridge reports a held job -> handoff -> commit -> the bridge reports the job's start

No task is killed before the batch system has confirmed that it can start the job. The bridge releases only
the job that is recorded here, and only after the commit, so a script runs at most once. From the commit on,
only the bridge knows whether the job starts, so the scheduler no longer refuses the request by itself.
"""

from nodelease.protocol.clock import PeerClock
from nodelease.protocol.pool import ScriptRequirements, StartLimit, Transfer, TransferReport
from nodelease.scheduler.batch_pool.decommissions import decommission_nodes
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.run_ends import end_run
from nodelease.scheduler.owners.supervision import record_step
from nodelease.scheduler.ownership import states
from nodelease.scheduler.planning.demands import create_constraints
from nodelease.scheduler.records import TransferRecord


def _format_key(run: Run) -> str:
    return f"{run.record.spec.id}.{run.record.generation_base + run.record.sequence}"


def list_transfers(ledger: Ledger) -> list[Transfer]:
    return [
        Transfer(
            key=_format_key(run),
            user=run.record.user,
            command=run.record.spec.command,
            node_count=run.record.spec.nodes,
            walltime_s=run.record.spec.walltime_s,
            remaining_s=ledger.get_start_by_time(run) - ledger.now_s,
            job_id=transfer.job_id,
            nodes=transfer.nodes,
            is_started=run.record.state == "running",
            is_cancelled=transfer.is_cancelled,
            has_unsaved_results=_has_unsaved_results(ledger, run, transfer),
            min_node_count=urgent.spec.min_nodes or 0,
            start_after_s=max(
                0.0, run.deadline_time_s - urgent.spec.deadline_s + urgent.spec.start_after_s - ledger.now_s
            ),
            candidate_nodes=[] if transfer.nodes else _list_candidates(ledger, run, transfer),
            start_limits=_convert_start_limits(ledger, run, transfer),
        )
        for run in ledger.open_runs.values()
        if (transfer := run.transfer) and (urgent := run.record.urgent)
    ]


def _list_candidates(ledger: Ledger, run: Run, transfer: TransferRecord) -> list[str]:
    """The chosen nodes are first. Idle ones follow, and those that the bridge has excluded are last."""
    ledger.refresh_indexes()
    constraints = create_constraints(run.record.spec)._replace(needs_holder=True)
    kinds, excluded_names = ledger.availability.kinds, set(transfer.excluded_nodes)

    def is_obtainable(node: Node) -> bool:
        if (node.demand_id or "").startswith("urgent:"):
            return node.demand_id == run.owner
        pilot = ledger.get_reclaimable_pilot(node)
        return len(pilot.nodes) > pilot.record.spec.min_nodes if pilot else node.owner is None

    nodes = [
        node
        for node in ledger.nodes.values()
        if node.is_usable and is_obtainable(node) and constraints.matches_kind(kinds[node])
    ]
    nodes.sort(key=lambda n: (n.demand_id != run.owner, n.name in excluded_names, n.owner is not None))
    return [node.name for node in nodes]


def _convert_start_limits(ledger: Ledger, run: Run, transfer: TransferRecord) -> dict[str, StartLimit]:
    """A holder's report has a reading of its clock, which is no later than the report's arrival."""
    limits = {}
    for name in transfer.nodes if run.record.state == "starting" else ():
        if (node := ledger.nodes.get(name)) and node.report and (holder := node.description.holder):
            (clock := PeerClock()).record_reading(node.report.clock_s, node.last_report_time_s)
            limits[name] = StartLimit(
                holder.kernel_boot_id, clock.convert_time(ledger.get_start_by_time(run))
            )
    return limits


def _has_unsaved_results(ledger: Ledger, run: Run, transfer: TransferRecord) -> bool:
    """The sync of finished tasks' output may use half of the time that is set aside for the batch system."""
    margin_s = ledger.config.pool.transfer_margin_s if ledger.config.pool else 0.0
    if run.record.state != "starting" or ledger.now_s >= ledger.get_start_by_time(run) - margin_s / 2:
        return False
    nodes = (ledger.nodes.get(name) for name in transfer.nodes)
    return any(node and node.report and node.report.has_unsaved_results for node in nodes)


def apply_transfer_reports(ledger: Ledger, reports: list[TransferReport]) -> None:
    runs = {_format_key(run): run for run in ledger.open_runs.values()}
    for report in reports:
        run = runs.get(report.key)
        if run is None or run.owner not in ledger.open_runs or (transfer := run.transfer) is None:
            continue
        if transfer.job_id is None and report.state == "held":
            transfer.job_id = report.job_id
            record_step(ledger, run, "submitted")
            ledger.mark_run(run)
        if report.job_id == transfer.job_id and report.state != "held":
            _apply_job_state(ledger, run, transfer, report)
        elif report.job_id == transfer.job_id and not transfer.nodes:
            _apply_requirements(ledger, run, transfer, report.requirements)


def _apply_requirements(
    ledger: Ledger, run: Run, transfer: TransferRecord, requirements: ScriptRequirements
) -> None:
    values = requirements.excluded_nodes, requirements.min_node_count
    if (transfer.excluded_nodes, transfer.min_node_count) != values:
        transfer.excluded_nodes, transfer.min_node_count = values
        ledger.mark_run(run)


def _apply_job_state(ledger: Ledger, run: Run, transfer: TransferRecord, report: TransferReport) -> None:
    record = run.record
    if not transfer.nodes:  # Somebody else has cancelled or released the held job.
        end_run(ledger, run, "refused", report.reason or f"job {report.job_id} was released by somebody else")
        return
    if record.state == "starting" and report.state not in ("refused", "unknown"):
        record.state, record.nodes, record.start_time_s = "running", transfer.nodes, ledger.now_s
        record.end_time_s = ledger.now_s + record.spec.walltime_s
        record_step(ledger, run, "started")
        ledger.accounting.changed_owners[run.owner] = None
        ledger.mark_run(run)
    decommission_transferred_nodes(ledger, run)
    if report.state == "running":
        return
    if transfer.is_cancelled and report.state != "unknown" and not report.has_ended_before_cancellation:
        end_run(ledger, run, "cancelled", "released")
    elif report.state == "succeeded" or (report.state == "refused" and record.state == "starting"):
        end_run(ledger, run, report.state, report.reason)
    else:
        end_run(ledger, run, "failed", report.reason)


def decommission_transferred_nodes(ledger: Ledger, run: Run) -> None:
    """Give the batch system those of the run's nodes that the bridge has not released."""
    nodes = [ledger.nodes.get(name) for name in (run.transfer.nodes if run.transfer else ())]
    remaining = [
        node
        for node in nodes
        if node and isinstance(node.drain, states.Transfer) and node.drain.owner == run.owner
    ]
    decommission_nodes(ledger, remaining, f"for {run.owner}")


def set_transfer_timer(ledger: Ledger, run: Run) -> None:
    """Keep no node set aside after the deadline, even if the bridge is down."""
    if run.transfer is not None:
        ledger.timers.set(
            f"transfer/{run.owner}", run.deadline_time_s, lambda: decommission_transferred_nodes(ledger, run)
        )
