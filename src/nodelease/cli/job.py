"""`nodelease job`."""

from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, parse_assignments, print_hint, print_result
from nodelease.cli.connection import (
    DirectoryOption,
    EnvironmentOption,
    TimeoutOption,
    create_command_argument,
    create_node_count_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.display import format_counts, format_nodes, format_time
from nodelease.cli.exec import add_exec_verb
from nodelease.cli.run_output import OutputReader, RunMonitor, report_interruption
from nodelease.cli.runs import (
    BatchScriptOption,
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

app = typer.Typer()


@app.command("submit")
@expand_run_options
def submit_job(
    command: Annotated[list[str], create_command_argument("Runs once on each node.")],
    nodes: Annotated[int | None, create_node_count_option("The number of nodes.")] = None,
    walltime: WalltimeOption = None,
    job_id: IdOption = None,
    after: Annotated[
        list[str] | None,
        typer.Option(
            metavar="job:ID|urgent:ID",
            help="Start only after that has succeeded; with the prefix any: has ended; with notok: has not "
            "succeeded. Repeatable.",
        ),
    ] = None,
    array: Annotated[
        str | None, typer.Option(metavar="1-20[%4]", help="One job ID_INDEX for each index, 4 at a time.")
    ] = None,
    *,
    options: RunOptions,
    environment: EnvironmentOption = None,
    export: RunExportOption = None,
    working_directory: DirectoryOption = None,
    is_preemptible: Annotated[
        bool, typer.Option("--preemptible", help="Yield to urgent requests, with --notice, and start again.")
    ] = False,
    is_batch_script: BatchScriptOption = False,
    ignored_sbatch_options: IgnoredSbatchOption = None,
    wait: Annotated[bool, typer.Option("--wait", help="Print the output, and wait for the end.")] = False,
    quiet: QuietOption = False,
    config: ConfigOption = None,
) -> None:
    """Queue a job that runs a command once on each of its nodes."""
    require_size_options(nodes, walltime, is_batch_script=is_batch_script)
    job_id = select_run_id("job", job_id)
    with open_client(config) as client, report_interruption(config, "job", job_id, Client.get_job):
        job = client.submit_job(
            command,
            nodes=nodes,
            walltime_s=parse_duration_option("--walltime", walltime),
            id=job_id,
            working_directory=working_directory,
            environment=parse_assignments("--env", environment),
            export=export,
            is_preemptible=is_preemptible,
            is_batch_script=is_batch_script,
            ignored_sbatch_options=ignored_sbatch_options or (),
            after=[reference for item in after or () for reference in item.split(",")],
            array=array,
            **options,
        )
        if job.is_replay:
            print_hint(describe_replay(job))
        if wait:
            monitor = RunMonitor(None if quiet else OutputReader(client.read_job_log_chunks, job_id))
            ended_job = client.wait_for_job(job_id, on_progress=monitor.update)
            ended_job.is_replay = job.is_replay
            report_ended_run(ended_job, has_printed_output=monitor.has_printed_output)
            return
    print_run_state(job)


add_list_verb(app, Client.list_jobs, "List the batch jobs.")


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
                "preemptions": job.preemption_count if job.is_preemptible else None,
                "after": " ".join(job.after),
                "array": job.array and f"{job.array} ({format_counts(job.array_counts)})",
                "planned start": format_time(job.planned_start_time),
                "reserved nodes": format_nodes(job.reserved_nodes),
            },
        ),
    )


@app.command("wait")
def wait_for_job(job_id: IdArgument, timeout: TimeoutOption = None, config: ConfigOption = None) -> None:
    """Wait until a job has ended. The exit code is 0 only if every rank succeeded."""
    timeout_s = parse_duration_option("--timeout", timeout)
    with open_client(config) as client, report_interruption(config, "job", job_id, Client.get_job):
        run = client.wait_for_job(job_id, timeout_s=timeout_s, on_progress=RunMonitor(None).update)
    report_ended_run(run)


@app.command("cancel")
def cancel_job(job_id: IdArgument, config: ConfigOption = None) -> None:
    """Remove a queued job, or kill a running one."""
    with open_client(config) as client:
        print_run_state(client.cancel_job(job_id))


add_exec_verb(app, Client.get_job_access)
add_logs_verb(app, lambda client: (client.get_job, client.read_job_log_chunks))
