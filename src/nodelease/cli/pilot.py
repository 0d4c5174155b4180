"""`nodelease pilot`."""

import shlex
from typing import Annotated, Any

import typer

from nodelease.cli.common import (
    ConfigOption,
    LabelOption,
    parse_assignments,
    print_fields,
    print_result,
    print_table,
)
from nodelease.cli.connection import (
    DirectoryOption,
    EnvironmentOption,
    ExportOption,
    PriorityOption,
    TimeoutOption,
    create_duration_option,
    create_node_count_option,
    open_client,
    parse_duration_option,
    parse_signal_option,
)
from nodelease.cli.display import (
    format_assignments,
    format_counts,
    format_duration,
    format_nodes,
    format_time,
    format_work,
    show_progress,
)
from nodelease.cli.runs import AccountOption, GraceOption, SignalTargetOption
from nodelease.cli.urgent import report_answer
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import Pilot
from nodelease.protocol.workers import SUCCESS_REASON

app = typer.Typer()

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="The name of the pilot.")]
MinNodesOption = Annotated[
    int | None, create_node_count_option("Urgent requests leave it this many nodes.", 0)
]
MaxNodesOption = Annotated[
    int | None, create_node_count_option("With a backlog it grows to this many nodes.")
]
DeadlineOption = Annotated[
    str | None, create_duration_option("Get firm nodes by this time from now, as an urgent request does.")
]
RequestIdOption = Annotated[
    str | None, typer.Option("--id", metavar="ID", help="Of that request, so that a retry is the same one.")
]


@app.command("start")
def start_pilot(
    name: NameArgument,
    nodes: Annotated[int, create_node_count_option("The number of nodes.")],
    deadline: DeadlineOption = None,
    grace: GraceOption = None,
    request_id: RequestIdOption = None,
    min_nodes: Annotated[
        int | None,
        create_node_count_option("Urgent requests leave it this many. With --deadline: accept this many.", 0),
    ] = None,
    max_nodes: MaxNodesOption = None,
    walltime: Annotated[str | None, create_duration_option("It ends after this time. Default: 12h.")] = None,
    priority: PriorityOption = 0,
    label: LabelOption = None,
    account: AccountOption = None,
    signal_name: Annotated[
        str, typer.Option("--signal", metavar="SIGNAL", help="Sent to tasks before a reclaim kills them.")
    ] = "TERM",
    notice: Annotated[
        str | None, create_duration_option("From that signal until SIGKILL. Default: 2s.")
    ] = None,
    signal_target: SignalTargetOption = "auto",
    worker_command: Annotated[
        str | None,
        typer.Option(metavar="COMMAND", help="Keep this running on each node. Quote it; no shell runs it."),
    ] = None,
    until_success: Annotated[
        bool, typer.Option("--until-success", help="End the pilot when its workers have exited with 0.")
    ] = False,
    environment: EnvironmentOption = None,
    export: ExportOption = "ALL",
    working_directory: DirectoryOption = None,
    wait: Annotated[
        bool, typer.Option("--wait", help="Return when it runs; with --until-success, when it has ended.")
    ] = False,
    timeout: TimeoutOption = None,
    config: ConfigOption = None,
) -> None:
    """Start a pilot. The unfinished tasks of an ended pilot of this name resume.

    With --deadline the exit codes are 0 granted, 3 refused and 4 unavailable.
    """
    request_options = _parse_request_options(deadline, grace, request_id)
    timeout_s = parse_duration_option("--timeout", timeout)
    worker_argv = None if worker_command is None else _parse_worker_command(worker_command)
    worker_environment = parse_assignments("--env", environment)
    if worker_argv is None and (environment or working_directory or export != "ALL" or until_success):
        raise InvalidInputError(
            "--env, --export, --working-directory and --until-success apply only to --worker-command"
        )
    options: dict[str, Any] = {
        "min_nodes": min_nodes,
        "max_nodes": max_nodes,
        "walltime_s": parse_duration_option("--walltime", walltime),
        "priority": priority,
        "labels": parse_assignments("--label", label),
        "signal_number": parse_signal_option(signal_name),
        "notice_s": parse_duration_option("--notice", notice),
        "signal_target": signal_target,
        "account": account,
    }
    with open_client(config) as client:
        if request_options:
            answer = client.start_urgent_pilot(name, nodes, **request_options, **options)
            has_started = bool(answer.nodes) and answer.state == "running"
        else:
            pilot, has_started = client.start_pilot(name, nodes, **options), True
        if worker_argv is not None and has_started:
            client.start_workers(
                name,
                worker_argv,
                working_directory=working_directory,
                environment=worker_environment,
                export=export,
                until_success=until_success,
            )
        is_waiting = wait or timeout is not None
        if request_options and not (until_success and is_waiting and answer.status == "granted"):
            report_answer(answer)
            return
        if until_success and is_waiting:
            pilot = client.wait_for_pilot_end(name, timeout_s=timeout_s)
        elif is_waiting:
            with show_progress() as update:
                pilot = client.wait_for_pilot(
                    name,
                    timeout_s=timeout_s,
                    on_progress=lambda current: update(f"nodes, {current.state}", current.node_count, nodes),
                )
    _print_summary(pilot)
    if pilot.state == "ended" and not (until_success and pilot.reason == SUCCESS_REASON):
        raise typer.Exit(1)


@app.command("list")
def list_pilots(config: ConfigOption = None) -> None:
    """List the pilots."""
    with open_client(config) as client:
        pilots = client.list_pilots()
    rows = (
        (
            pilot.name,
            pilot.user,
            pilot.state,
            f"{pilot.node_count}/{pilot.spec.nodes}",
            pilot.loaned_node_count,
            format_counts(pilot.task_counts),
            format_time(pilot.end_time),
        )
        for pilot in pilots
    )
    print_result(
        pilots, lambda: print_table(("NAME", "USER", "STATE", "NODES", "LOANED", "TASKS", "END"), rows)
    )


@app.command("show")
def show_pilot(name: NameArgument, config: ConfigOption = None) -> None:
    """Show a pilot's nodes, limits and task counts."""
    with open_client(config) as client:
        pilot = client.get_pilot(name)
    print_result(pilot, lambda: _print_details(pilot))


@app.command("resize")
def resize_pilot(
    name: NameArgument,
    nodes: Annotated[int | None, create_node_count_option("The number of nodes.")] = None,
    min_nodes: MinNodesOption = None,
    max_nodes: MaxNodesOption = None,
    deadline: DeadlineOption = None,
    grace: GraceOption = None,
    request_id: RequestIdOption = None,
    priority: Annotated[int | None, typer.Option(metavar="P", help="Of that request.")] = None,
    config: ConfigOption = None,
) -> None:
    """Change a pilot's size or limits.

    With --deadline the exit codes are 0 granted, 3 refused and 4 unavailable.
    """
    if options := _parse_request_options(deadline, grace, request_id, priority):
        if nodes is None or min_nodes is not None:
            raise InvalidInputError(
                "--deadline needs --nodes, and takes no --min-nodes: all nodes become firm"
            )
        with open_client(config) as client:
            report_answer(
                client.resize_urgent_pilot(
                    name, nodes, max_nodes=max_nodes, priority=priority or 0, **options
                )
            )
        return
    if nodes is None and min_nodes is None and max_nodes is None:
        raise InvalidInputError("at least one of --nodes, --min-nodes and --max-nodes is required")
    with open_client(config) as client:
        _print_summary(client.resize_pilot(name, nodes, min_nodes=min_nodes, max_nodes=max_nodes))


@app.command("stop")
def stop_pilot(
    name: NameArgument,
    wait: Annotated[bool, typer.Option("--wait", help="Return when the pilot has ended.")] = False,
    timeout: TimeoutOption = None,
    config: ConfigOption = None,
) -> None:
    """Stop a pilot. Its unfinished tasks stay queued, and its results stay readable."""
    timeout_s = parse_duration_option("--timeout", timeout)
    with open_client(config) as client:
        pilot = client.stop_pilot(name)
        if wait or timeout is not None:
            pilot = client.wait_for_pilot_end(name, timeout_s=timeout_s)
    _print_summary(pilot)


@app.command("delete")
def delete_pilot(
    name: NameArgument,
    force: Annotated[bool, typer.Option("--force", help="Even if it has unfinished tasks.")] = False,
    config: ConfigOption = None,
) -> None:
    """Delete an ended pilot for good, with its tasks, their results and their output."""
    with open_client(config) as client:
        print_result(client.delete_pilot(name, force=force), f"pilot {name} is deleted")


def _parse_request_options(
    deadline: str | None, grace: str | None, request_id: str | None, priority: int | None = None
) -> dict[str, Any]:
    """Return no option without a deadline."""
    if deadline is not None:
        deadline_s = parse_duration_option("--deadline", deadline)
        return {
            "deadline_s": deadline_s,
            "grace_s": parse_duration_option("--grace", grace),
            "id": request_id,
        }
    for option, value in {"--grace": grace, "--id": request_id, "--priority": priority}.items():
        if value is not None:
            raise InvalidInputError(f"{option} applies only with --deadline")
    return {}


def _parse_worker_command(text: str) -> list[str]:
    try:
        argv = shlex.split(text)
    except ValueError as error:
        raise InvalidInputError(
            f"--worker-command={text!r} cannot be split into arguments: {error}"
        ) from None
    if not argv or not argv[0]:
        raise InvalidInputError(f"--worker-command={text!r} names no program")
    return argv


def _print_summary(pilot: Pilot) -> None:
    details = "".join(f"; {text}" for text in (pilot.reason, format_counts(pilot.task_counts)) if text)
    print_result(
        pilot,
        f"pilot {pilot.name} is {pilot.state} with {pilot.node_count} of {pilot.spec.nodes} nodes{details}",
    )


def _print_details(pilot: Pilot) -> None:
    spec = pilot.spec
    print_fields(
        {
            "name": pilot.name,
            "user": pilot.user,
            "account": pilot.account,
            "state": pilot.state,
            "reason": pilot.reason,
            "queued tasks": pilot.wait_reason,
            "size": f"{pilot.node_count} of {spec.nodes} nodes (min {spec.min_nodes}, max {spec.node_limit})",
            "nodes": format_nodes(pilot.nodes),
            "urgent nodes": pilot.urgent_node_count or None,
            "loaned nodes": pilot.loaned_node_count,
            "labels": format_assignments(spec.labels),
            "tasks": format_counts(pilot.task_counts),
            "completed work": format_work(
                pilot.completed_slot_s, "{:.0f} slot-seconds", is_complete=not pilot.worker_slot_s
            ),
            "lost work": format_work(
                pilot.killed_slot_s, "{:.0f} slot-seconds", is_complete=not pilot.killed_worker_count
            ),
            "killed workers": pilot.killed_worker_count or None,
            "walltime": format_duration(spec.walltime_s),
            "planned start": format_time(pilot.planned_start_time),
            "start": format_time(pilot.start_time),
            "end": format_time(pilot.end_time),
            "service host": pilot.service_host,
            "incarnation": pilot.incarnation,
        }
    )
