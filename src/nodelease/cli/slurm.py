"""`nodelease slurm`: a cluster inside one Slurm job."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from nodelease.protocol.durations import parse_duration

app = typer.Typer()


@app.command("exec", context_settings={"allow_interspersed_args": False})
def execute_command(
    argv: Annotated[list[str], typer.Argument(metavar="-- COMMAND...", help="Runs once, on this node.")],
    state_directory: Annotated[
        Path, typer.Option("--state-dir", metavar="DIR", help="On a file system that all nodes share.")
    ],
    margin: Annotated[
        str, typer.Option(metavar="DURATION", help="The shutdown starts this long before the time limit.")
    ] = "60s",
) -> None:
    """Start a cluster on this job's nodes, run COMMAND with NODELEASE_CONFIG set, and stop the cluster.

    A later job with the same --state-dir resumes the task queues.
    """
    from nodelease.integrations.slurm.allocation import SlurmAllocation
    from nodelease.integrations.slurm.cluster import JobCluster

    margin_s = parse_duration("--margin", margin)
    cluster = JobCluster(SlurmAllocation(), state_directory, margin_s, _report_progress)
    raise typer.Exit(cluster.run_command(argv))


def _report_progress(message: str) -> None:
    print(f"nodelease: {message}", file=sys.stderr, flush=True)
