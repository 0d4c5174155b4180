"""`nodelease agent`: the daemon of a compute node or of a service host."""

import os
import socket
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from nodelease.cli.common import LabelOption, SiteConfigOption, parse_assignments

if TYPE_CHECKING:
    from nodelease.agent.main import AgentOptions

DEFAULT_PORT = 7430
# If set, it gets the path of the configuration and the options, and returns the exit code.
START_AGENT: ContextVar[Callable[[Path, "AgentOptions"], int]] = ContextVar("start_agent")

app = typer.Typer(help="Run the daemon of a compute node or a service host.", no_args_is_help=True)


@app.command("run")
def run_agent_daemon(
    config_path: SiteConfigOption,
    run_directory: Annotated[
        Path, typer.Option(metavar="DIR", help="Holds the lock and unconfirmed outcomes. Use a local disk.")
    ],
    name: Annotated[
        str | None, typer.Option(help="The name in the certificate. Default: the short host name.")
    ] = None,
    address: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help=f"Where to listen. Default: the host name:{DEFAULT_PORT}."),
    ] = None,
    advertised_address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Where pilots connect. Default: --address.")
    ] = None,
    slots: Annotated[int | None, typer.Option(help="Default: the number of usable cores.")] = None,
    memory_mb: Annotated[int, typer.Option(help="Memory that tasks can reserve. 0: not accounted.")] = 0,
    gpus: Annotated[
        int, typer.Option(help="GPUs that tasks can reserve: the first of CUDA_VISIBLE_DEVICES, or from 0.")
    ] = 0,
    label: LabelOption = None,
    is_in_batch_job: Annotated[
        bool,
        typer.Option("--in-batch-job", help="Requeue tasks that a batch system signals."),
    ] = False,
    is_dedicated: Annotated[
        bool,
        typer.Option(
            "--dedicated/--no-dedicated",
            help="End ALL processes of an owner's account with its grant, also its logins. Needs root.",
        ),
    ] = False,
    uses_cgroups: Annotated[
        bool,
        typer.Option("--cgroups/--no-cgroups", help="Enforce memory and cores. Needs a delegated cgroup."),
    ] = False,
    is_service: Annotated[bool, typer.Option("--service", help="Run pilots instead of tasks.")] = False,
    host: Annotated[
        str | None,
        typer.Option(help="With --service: where pilots serve their task API. Default: the host name."),
    ] = None,
) -> None:
    """Run an agent in the foreground. SIGHUP reloads its configuration, and SIGTERM ends it with its work."""
    from nodelease.agent.main import AgentOptions, run_agent
    from nodelease.agent.service_host import run_service_host
    from nodelease.config import load_site_config
    from nodelease.integrations.slurm.allocation import JOB_STATE_COMMAND
    from nodelease.protocol.errors import InvalidInputError

    node_options = {
        "--address": address,
        "--advertised-address": advertised_address,
        "--slots": slots,
        "--memory-mb": memory_mb,
        "--gpus": gpus,
        "--label": label,
        "--in-batch-job": is_in_batch_job,
        "--dedicated": is_dedicated,
        "--cgroups": uses_cgroups,
    }
    for option, value in (node_options if is_service else {"--host": host}).items():
        if value:
            condition = "with" if is_service else "without"
            raise InvalidInputError(f"{option}={value!r} has no effect {condition} --service")
    host_name = socket.gethostname()
    name = host_name.partition(".")[0] if name is None else name
    if is_service:
        run_service_host(config_path, name, host or host_name, run_directory)
        return
    is_in_slurm_job = is_in_batch_job and "SLURM_JOB_ID" in os.environ
    options = AgentOptions(
        name,
        address or f"{host_name}:{DEFAULT_PORT}",
        run_directory,
        len(os.sched_getaffinity(0)) if slots is None else slots,
        memory_mb,
        gpus,
        parse_assignments("--label", label),
        advertised_address,
        is_in_batch_job=is_in_batch_job,
        job_state_command=JOB_STATE_COMMAND if is_in_slurm_job else (),
        is_dedicated=is_dedicated,
        uses_cgroups=uses_cgroups,
    )
    start_agent = START_AGENT.get(lambda path, options: run_agent(load_site_config(path), options, path))
    if exit_code := start_agent(config_path, options):
        raise typer.Exit(exit_code)
