"""`nodelease urgent`."""

import sys
from typing import Annotated, Any

import typer

from nodelease.cli.common import ConfigOption, parse_assignments, print_fields, print_result
from nodelease.cli.connection import (
    DirectoryOption,
    EnvironmentOption,
    TimeoutOption,
    create_command_argument,
    create_duration_option,
    create_node_count_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.display import (
    format_assignments,
    format_duration,
    format_loss,
    format_nodes,
    format_time,
)
from nodelease.cli.exec import add_exec_verb
from nodelease.cli.run_output import OutputReader, RunMonitor, report_interruption
from nodelease.cli.runs import (
    BatchScriptOption,
    GraceOption,
    IdArgument,
    IdOption,
    IgnoredSbatchOption,
    QuietOption,
    RunExportOption,
    WalltimeOption,
    add_list_verb,
    add_logs_verb,
    describe_replay,
    expand_run_options,
    print_run_details,
    print_run_state,
    report_ended_run,
    require_size_options,
)
from nodelease.client.client import Client
from nodelease.client.runs import RunOptions, select_run_id
from nodelease.protocol.errors import InvalidInputError, RefusedError, UnavailableError
from nodelease.protocol.resources import OPEN_RANK_STATES, UrgentEstimate, UrgentRequest

app = typer.Typer()


@app.command("request")
@expand_run_options
def request_nodes(
    deadline: Annotated[str, create_duration_option("The command starts by this time from now, or never.")],
    nodes: Annotated[int | None, create_node_count_option("The number of nodes.")] = None,
    walltime: WalltimeOption = None,
    command: Annotated[list[str] | None, create_command_argument("Runs once on each node.")] = None,
    grace: GraceOption = None,
    min_nodes: Annotated[int | None, create_node_count_option("Accept this many nodes or more.")] = None,
    request_id: IdOption = None,
    start_after: Annotated[str | None, create_duration_option("Advance notice: start no earlier.")] = None,
    is_immediate: Annotated[
        bool, typer.Option("--immediate", help="Refuse at once if it fits only when running work ends early.")
    ] = False,
    *,
    options: RunOptions,
    environment: EnvironmentOption = None,
    export: RunExportOption = None,
    working_directory: DirectoryOption = None,
    is_batch_script: BatchScriptOption = False,
    ignored_sbatch_options: IgnoredSbatchOption = None,
    skips_program_check: Annotated[
        bool, typer.Option("--no-program-check", help="Accept a program that does not exist yet.")
    ] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show what it would get and cost.")] = False,
    wait: Annotated[bool, typer.Option("--wait", help="Print the output, and wait for the end.")] = False,
    quiet: QuietOption = False,
    config: ConfigOption = None,
) -> None:
    """Start a command on N nodes by a deadline. Exit codes: 0 granted, 3 refused, 4 unavailable."""
    require_size_options(nodes, walltime, is_batch_script=is_batch_script)
    demand: dict[str, Any] = {
        "nodes": nodes,
        "deadline_s": parse_duration_option("--deadline", deadline),
        "walltime_s": parse_duration_option("--walltime", walltime),
        "grace_s": parse_duration_option("--grace", grace),
        "min_nodes": min_nodes,
        "start_after_s": parse_duration_option("--start-after", start_after),
        "working_directory": working_directory,
        "environment": parse_assignments("--env", environment),
        "export": export,
        "is_batch_script": is_batch_script,
        "ignored_sbatch_options": ignored_sbatch_options or (),
        "is_immediate": is_immediate,
        "check_program": not skips_program_check,
        **options,
    }
    if not command and not dry_run:
        raise InvalidInputError("COMMAND is missing; write the program and its arguments after --")
    if dry_run:
        with open_client(config) as client:
            _report_estimate(client.estimate_urgent(command, **demand))
        return
    request_id = select_run_id("urgent", request_id)
    with open_client(config) as client, report_interruption(config, "urgent", request_id, Client.get_urgent):
        monitor = RunMonitor(None if quiet else OutputReader(client.read_urgent_log_chunks, request_id))
        on_progress = monitor.update if wait or sys.stderr.isatty() else None
        answer = client.request_urgent(command or (), id=request_id, on_progress=on_progress, **demand)
        if wait and answer.status == "granted":
            print(_describe_answer(answer), file=sys.stderr)
            request = client.wait_for_urgent(request_id, on_progress=monitor.update)
            request.is_replay = answer.is_replay
            report_ended_run(request, has_printed_output=monitor.has_printed_output)
            return
    report_answer(answer)


def report_answer(answer: UrgentRequest) -> None:
    print_result(answer, lambda: print(_describe_answer(answer)))
    if answer.status != "granted":
        raise typer.Exit(RefusedError.exit_code if answer.status == "refused" else UnavailableError.exit_code)


add_list_verb(app, Client.list_urgent, "List the urgent requests.")


@app.command("show")
def show_request(request_id: IdArgument, config: ConfigOption = None) -> None:
    """Show a request's answer, nodes, ranks and timeline."""
    with open_client(config) as client:
        request = client.get_urgent(request_id)
    fields: dict[str, object] = {
        "status": request.status,
        "pilot": request.pilot,
        "batch job": request.batch_job_id,
        "secured nodes": request.secured_node_count,
        "labels": format_assignments(request.labels),
        "earliest start": format_time(request.submit_time + request.start_after_s),
        "deadline": format_time(request.deadline_time),
        "reclaimed nodes": format_assignments(request.reclaimed_node_counts),
        "preempted jobs": ", ".join(request.preempted_jobs) or None,
        "work lost": format_loss(request),
        "estimated waste": f"{request.estimated_waste_slot_s:.1f} slot-seconds",
        "timeline": format_assignments(
            {step: format_duration(at_s) for step, at_s in request.timeline.items()}
        ),
    }
    print_result(request, lambda: print_run_details(request, fields))


@app.command("wait")
def wait_for_request(
    request_id: IdArgument, timeout: TimeoutOption = None, config: ConfigOption = None
) -> None:
    """Wait until the command has ended. The exit code is 0 only if every rank succeeded."""
    timeout_s = parse_duration_option("--timeout", timeout)
    with open_client(config) as client, report_interruption(config, "urgent", request_id, Client.get_urgent):
        run = client.wait_for_urgent(request_id, timeout_s=timeout_s, on_progress=RunMonitor(None).update)
    report_ended_run(run)


@app.command("release")
def release_request(
    request_id: IdArgument,
    host_lists: Annotated[
        list[str] | None,
        typer.Option("--node", metavar="NAME", help="Only this node or host list. Repeatable."),
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Kill the command, and give the nodes back."""
    from nodelease.protocol.host_lists import expand_host_list  # Imports ClusterShell, which costs 30 ms.

    names = [name for text in host_lists for name in expand_host_list("--node", text)] if host_lists else None
    with open_client(config) as client:
        request = client.release_urgent(request_id, names)
    if names and request.state == "running":
        print_result(request, f"{request.id}: released {format_nodes(names)}; it goes on on its other nodes")
    else:
        print_run_state(request)


@app.command("extend")
def extend_request(
    request_id: IdArgument,
    walltime: Annotated[str, create_duration_option("The new total, counted from the start of the command.")],
    config: ConfigOption = None,
) -> None:
    """Give a running command a longer walltime."""
    with open_client(config) as client:
        request = client.extend_urgent(request_id, parse_duration_option("--walltime", walltime))
    text = f"{request.id}: the walltime is {format_duration(request.walltime_s)}"
    if names := [rank.node for rank in request.ranks if rank.state not in OPEN_RANK_STATES]:
        text += f"; the command no longer runs on {format_nodes(names)}"
    print_result(request, text)


add_exec_verb(app, Client.get_urgent_access)
add_logs_verb(app, lambda client: (client.get_urgent, client.read_urgent_log_chunks))


def _describe_answer(answer: UrgentRequest) -> str:
    return _describe_status(answer) + (f"\n{describe_replay(answer)}" if answer.is_replay else "")


def _describe_status(answer: UrgentRequest) -> str:
    if answer.status == "granted":
        recipient = f" to batch job {answer.batch_job_id}" if answer.batch_job_id else ""
        recipient = f" to pilot {answer.pilot}" if answer.pilot else recipient
        text = f"{answer.id}: granted {len(answer.nodes)} nodes{recipient}: {format_nodes(answer.nodes)}"
        names = [rank.node for rank in answer.ranks if rank.state in ("starting", "not_started")]
        return text + (f"; no start is confirmed on {format_nodes(names)}" if names else "")
    if answer.state == "cancelled":
        return f"{answer.id}: cancelled before its grant"
    if answer.status == "refused":
        secured = f"{answer.secured_node_count} of {answer.requested_node_count} nodes could be secured"
        return f"{answer.id}: refused, {secured}: {answer.reason}"
    return f"{answer.id}: unavailable: {answer.reason}"


def _report_estimate(estimate: UrgentEstimate) -> None:
    fields: dict[str, object] = {
        "feasible": "yes" if estimate.is_feasible else "no",
        "reason": estimate.reason,
        "secured nodes": estimate.secured_node_count,
        "start delay": format_duration(estimate.start_delay_s),
        "reclaimed nodes": format_assignments(estimate.reclaimed_node_counts),
        "preempted jobs": ", ".join(estimate.preempted_jobs) or None,
        "estimated waste": f"{estimate.estimated_waste_slot_s:.1f} slot-seconds",
    }
    print_result(estimate, lambda: print_fields(fields))
    if not estimate.is_feasible:
        raise typer.Exit(RefusedError.exit_code)
