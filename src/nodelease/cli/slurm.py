"""`nodelease slurm`: a cluster inside one Slurm job, and the bridge to a Slurm site."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from nodelease.cli.common import SiteConfigOption
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError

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


@app.command("run")
def run_bridge_daemon(
    config_path: SiteConfigOption,
    client_config_path: Annotated[
        Path | None,
        typer.Option(
            "--client-config", metavar="FILE", help="With an admin token. Default: NODELEASE_CONFIG."
        ),
    ] = None,
) -> None:
    """Get nodes from Slurm and give them back, in the foreground. Holder jobs outlive this process."""
    from nodelease import Client
    from nodelease.config import load_site_config
    from nodelease.daemon import configure_logging
    from nodelease.directory_markers import expect_site_id
    from nodelease.integrations.slurm.commands import SlurmSystem
    from nodelease.integrations.slurm.service import run_bridge

    config = load_site_config(config_path)
    if config.pool is None:
        raise InvalidInputError(
            f"--config={config_path} has no [pool] table; add `partition` and `max_nodes`"
        )
    configure_logging()
    expect_site_id(config, config_path)
    system = SlurmSystem(config.pool, config_path, Path(config.output_directory))
    system.prepare_submissions()
    with Client(client_config_path) as client:
        run_bridge(client, system, config.pool, config.timeouts.outage_limit_s, config.policy.max_loan_s)


def _report_progress(message: str) -> None:
    print(f"nodelease: {message}", file=sys.stderr, flush=True)
