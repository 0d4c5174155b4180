"""`nodelease job`."""

from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, LabelOption, parse_assignments, print_result
from nodelease.cli.connection import (
    DirectoryOption,
    EnvironmentOption,
    ExportOption,
    FollowOption,
    PriorityOption,
    TimeoutOption,
    create_command_argument,
    create_node_count_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.display import format_nodes, format_time
from nodelease.cli.runs import (
    AllRanksOption,
    IdArgument,
    IdOption,
    RankOption,
    WalltimeOption,
    print_run_details,
    print_run_logs,
    print_run_state,
    print_runs,
    report_ended_run,
)

app = typer.Typer()


@app.command("submit")
def submit_job(
    command: Annotated[list[str], create_command_argument("Runs once on each node.")],
    nodes: Annotated[int, create_node_count_option("The number of nodes.")],
    walltime: WalltimeOption,
    priority: PriorityOption = 0,
    job_id: IdOption = None,
    label: LabelOption = None,
    environment: EnvironmentOption = None,
    export: ExportOption = "ALL",
    working_directory: DirectoryOption = None,
    wait: Annotated[bool, typer.Option("--wait", help="Then wait like `job wait`.")] = False,
    config: ConfigOption = None,
) -> None:
    """Queue a job that runs a command once on each of its nodes."""
    with open_client(config) as client:
        job = client.submit_job(
            command,
            nodes=nodes,
            walltime_s=parse_duration_option("--walltime", walltime),
            priority=priority,
            id=job_id,
            labels=parse_assignments("--label", label),
            working_directory=working_directory,
            environment=parse_assignments("--env", environment),
            export=export,
        )
        if wait:
            report_ended_run(client.wait_for_job(job.id))
            return
    print_run_state(job)


@app.command("list")
def list_jobs(config: ConfigOption = None) -> None:
    """List the batch jobs."""
    with open_client(config) as client:
        jobs = client.list_jobs()
    print_result(jobs, lambda: print_runs(jobs))


@app.command("show")
def show_job(job_id: IdArgument, config: ConfigOption = None) -> None:
    """Show a job, with its planned start and reserved nodes while it waits."""
    with open_client(config) as client:
        job = client.get_job(job_id)
    print_result(
        job,
        lambda: print_run_details(
            job,
            {
                "priority": job.priority,
                "planned start": format_time(job.planned_start_time),
                "reserved nodes": format_nodes(job.reserved_nodes),
            },
        ),
    )


@app.command("wait")
def wait_for_job(job_id: IdArgument, timeout: TimeoutOption = None, config: ConfigOption = None) -> None:
    """Wait until a job has ended. The exit code is 0 only if every rank succeeded."""
    with open_client(config) as client:
        report_ended_run(client.wait_for_job(job_id, timeout_s=parse_duration_option("--timeout", timeout)))


@app.command("cancel")
def cancel_job(job_id: IdArgument, config: ConfigOption = None) -> None:
    """Remove a queued job, or kill a running one."""
    with open_client(config) as client:
        print_run_state(client.cancel_job(job_id))


@app.command("logs")
def print_logs(
    job_id: IdArgument,
    rank: RankOption = None,
    all_ranks: AllRanksOption = False,
    follow: FollowOption = False,
    config: ConfigOption = None,
) -> None:
    """Print the output of one rank, or of all."""
    with open_client(config) as client:
        print_run_logs(
            lambda: client.get_job(job_id),
            lambda rank, offset: client.read_job_logs(job_id, rank=rank, offset=offset),
            rank,
            all_ranks=all_ranks,
            follow=follow,
        )
