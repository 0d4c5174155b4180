"""`nodelease local`: a cluster on this machine."""

import contextlib
import os
import shlex
import signal
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from nodelease.cli.common import create_console, parse_assignments, print_result, print_table
from nodelease.client.config import CONFIG_VARIABLE, get_default_state_directory, load_client_config
from nodelease.local.cluster import (
    DEFAULT_NODE_COUNT,
    DEFAULT_REPLICAS,
    DEFAULT_SLOTS,
    LocalCluster,
    LocalProcess,
)
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.host_lists import expand_host_list

app = typer.Typer()

StateDirectoryOption = Annotated[
    Path | None,
    typer.Option(
        "--state-dir", metavar="DIR", help="The cluster's files. Default: $XDG_STATE_HOME/nodelease/local."
    ),
]


@app.command("up")
def start_cluster(
    nodes: Annotated[int | None, typer.Option(help=f"Node count. Default: {DEFAULT_NODE_COUNT}.")] = None,
    slots: Annotated[int | None, typer.Option(help=f"Slots of a node. Default: {DEFAULT_SLOTS}.")] = None,
    replicas: Annotated[
        int | None, typer.Option(help=f"Store members and schedulers. Default: {DEFAULT_REPLICAS}.")
    ] = None,
    settings: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="SECTION.KEY=VALUE",
            help="A setting of site.toml, such as policy.urgent_headroom_nodes=300. Repeatable.",
        ),
    ] = None,
    state_directory: StateDirectoryOption = None,
) -> None:
    """Start a cluster, or resume a stopped one with its data and options. Returns when it is ready."""
    timeouts, policy, node, container = _parse_settings(settings)
    path = state_directory or get_default_state_directory()
    try:
        with _raise_on_termination(), _show_progress() as report_progress:
            cluster = LocalCluster.create(
                path,
                nodes,
                slots,
                replicas,
                timeouts,
                policy,
                report_progress,
                node=node,
                container=container,
            )
    except KeyboardInterrupt:
        raise NodeleaseError(f"a signal interrupted the start; no process of {path} is running") from None
    topology = cluster.read_topology()
    text = f"The local cluster is ready: {topology.node_count} nodes with {topology.slots} slots each."
    if cluster.state_directory != get_default_state_directory().resolve() or os.environ.get(CONFIG_VARIABLE):
        text += f"\nTo use it: export {CONFIG_VARIABLE}={shlex.quote(str(cluster.client_config_path))}"
    dashboard_url = load_client_config(cluster.client_config_path).endpoints[0]
    text += (
        f"\nIts dashboard is at {dashboard_url}; `nodelease dashboard` tells how to trust its certificate."
    )
    summary = {
        "state_directory": cluster.state_directory,
        "client_config": cluster.client_config_path,
        "dashboard_url": dashboard_url,
        "node_count": topology.node_count,
        "slots": topology.slots,
        "replicas": topology.replicas,
    }
    print_result(summary, text)


@app.command("ps")
def list_processes(
    include_exited: Annotated[
        bool, typer.Option("--all", help="Also list daemons that have exited.")
    ] = False,
    state_directory: StateDirectoryOption = None,
) -> None:
    """List the store members, schedulers, agents and pilots."""
    _print_processes(_open_cluster(state_directory).list_processes(include_exited=include_exited))


@app.command("start")
def start_processes(
    names: Annotated[list[str], typer.Argument(metavar="NAME...", help="Names or host lists.")],
    state_directory: StateDirectoryOption = None,
) -> None:
    """Start killed store members, schedulers or agents. Nothing else restarts them."""
    expanded_names = [name for host_list in names for name in expand_host_list("name", host_list)]
    _print_processes(_open_cluster(state_directory).start_processes(expanded_names))


@app.command("down")
def stop_cluster(
    delete_data: Annotated[
        bool, typer.Option("--delete-data", help="Also delete the queues, results, output and logs.")
    ] = False,
    state_directory: StateDirectoryOption = None,
) -> None:
    """Kill every process of the cluster. `up` resumes from its data."""
    cluster = _open_cluster(state_directory)
    process_count = cluster.stop(delete_data=delete_data)
    print_result(
        {"state_directory": cluster.state_directory, "killed_process_count": process_count},
        f"Killed {process_count} processes of the local cluster in {cluster.state_directory}.",
    )


def _open_cluster(state_directory: Path | None) -> LocalCluster:
    return LocalCluster(state_directory or get_default_state_directory())


def _print_processes(processes: list[LocalProcess]) -> None:
    rows = (
        (process.name, process.role, process.pid, "yes" if process.is_leader else "", process.data_directory)
        for process in processes
    )
    print_result(processes, lambda: print_table(("NAME", "ROLE", "PID", "LEADER", "DATA DIRECTORY"), rows))


def _parse_settings(settings: list[str] | None) -> tuple[dict[str, object], ...]:
    sections: dict[str, dict[str, object]] = {"timeouts": {}, "policy": {}, "node": {}, "container": {}}
    for name, text in parse_assignments("--set", settings).items():
        section, _, key = name.partition(".")
        if section not in sections or not key.isidentifier():
            raise InvalidInputError(
                f"--set={name!r} is not of the form timeouts.KEY, policy.KEY, node.KEY or container.command"
            )
        try:
            json_text = text if text.startswith("[") else text.lower()
            sections[section][key] = msgspec.json.decode(json_text, type=bool | int | float | list[str])
        except msgspec.DecodeError:
            sections[section][key] = text
    return tuple(sections.values())


@contextlib.contextmanager
def _raise_on_termination() -> Iterator[None]:
    """Raise KeyboardInterrupt at the first termination signal. Later ones cannot interrupt the clean-up."""

    def interrupt(*_: object) -> None:
        for number in previous_handlers:
            signal.signal(number, signal.SIG_IGN)
        raise KeyboardInterrupt

    numbers = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # nohup
        numbers.append(signal.SIGHUP)
    previous_handlers = {number: signal.getsignal(number) for number in numbers}
    for number in numbers:
        signal.signal(number, interrupt)
    try:
        yield
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


@contextlib.contextmanager
def _show_progress() -> Iterator[Callable[[str], object]]:
    if not sys.stderr.isatty():
        yield lambda _: None
        return
    with create_console(is_stderr=True).status("Starting") as status:
        yield lambda text: status.update(f"Starting: {text}")
