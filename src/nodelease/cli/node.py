"""`nodelease node`."""

from collections.abc import Callable
from typing import Annotated

import msgspec
import typer

from nodelease.cli.common import ConfigOption, print_fields, print_result, print_table
from nodelease.cli.connection import create_duration_option, open_client, parse_duration_option
from nodelease.cli.display import format_assignments, format_nodes, format_time
from nodelease.cli.maintenance import print_windows
from nodelease.client.times import parse_time
from nodelease.protocol.errors import InvalidInputError, NotFoundError
from nodelease.protocol.history import NodeHistory, Ownership
from nodelease.protocol.resources import Node, NodeState

app = typer.Typer()

SHOWN_OWNERSHIP_COUNT = 10
_COLUMNS: dict[str, Callable[[Node], object]] = {
    "state": lambda node: node.state,
    "owner": lambda node: node.owner,
    "epoch": lambda node: node.epoch,
    "return": lambda node: format_time(node.return_time),
    "slots": lambda node: node.slots,
    "gpus": lambda node: node.gpus,
    "memory": lambda node: f"{node.memory_mb}MB" if node.memory_mb else None,
    "version": lambda node: node.version,
    "labels": lambda node: format_assignments(node.labels),
    "reason": lambda node: node.reason,
}

NodesArgument = Annotated[list[str], typer.Argument(metavar="NODES...", help="Host lists.")]


@app.command("list")
def list_nodes(
    host_lists: Annotated[list[str] | None, typer.Argument(metavar="NODES...", help="Default: all.")] = None,
    state: Annotated[NodeState | None, typer.Option(case_sensitive=False, help="Only this state.")] = None,
    owner: Annotated[str | None, typer.Option(help="Only this owner, such as pilot:tomo or tomo.")] = None,
    config: ConfigOption = None,
) -> None:
    """List nodes with their owners and epochs."""
    names = set(_expand_host_lists(host_lists)) if host_lists else None
    with open_client(config) as client:
        nodes = client.list_nodes()
    if names is not None:
        _check_names(names, nodes)
        nodes = [node for node in nodes if node.name in names]
    if state is not None:
        nodes = [node for node in nodes if node.state == state]
    if owner is not None:
        nodes = [node for node in nodes if node.owner and owner in (node.owner, node.owner.partition(":")[2])]
    _print_nodes(nodes)


@app.command("show")
def show_node(name: Annotated[str, typer.Argument(metavar="NODE")], config: ConfigOption = None) -> None:
    """Show a node's state and why it is in it, its size, and its last owners."""
    with open_client(config) as client:
        node = client.get_node(name)
        ownerships = client.get_node_history(name).ownerships[-SHOWN_OWNERSHIP_COUNT:]

    def print_text() -> None:
        print_fields({"name": node.name, **_describe_node(node)})
        if ownerships:
            print()
            _print_ownerships(ownerships)

    print_result({**msgspec.structs.asdict(node), "ownerships": ownerships}, print_text)


@app.command("drain")
def drain_nodes(
    host_lists: NodesArgument,
    grace: Annotated[str | None, create_duration_option("The most time that pilots' tasks get.")] = None,
    reason: Annotated[str, typer.Option(help="Shown by `node list`.")] = "",
    start: Annotated[
        str | None, typer.Option(metavar="TIME", help="Of a maintenance window, such as '2027-01-08 14:30'.")
    ] = None,
    duration: Annotated[str | None, create_duration_option("Of the window.")] = None,
    name: Annotated[str | None, typer.Option("--name", metavar="NAME", help="Of the window.")] = None,
    config: ConfigOption = None,
) -> None:
    """Take nodes out of service, now or for a maintenance window. Pilots requeue their unfinished tasks."""
    names, grace_s = _expand_host_lists(host_lists), parse_duration_option("--grace", grace)
    if (start, duration, name) == (None, None, None):
        with open_client(config) as client:
            _print_nodes(client.drain_nodes(names, grace_s=grace_s, reason=reason))
        return
    if start is None or duration is None:
        raise InvalidInputError("a maintenance window needs both --start and --duration")
    if grace_s is not None:
        raise InvalidInputError("--grace does not apply with --start: tasks can run until the window starts")
    with open_client(config) as client:
        window = client.create_maintenance(
            names,
            start_time=parse_time("--start", start) or 0.0,
            duration_s=parse_duration_option("--duration", duration),
            reason=reason,
            name=name,
        )
    print_result(window, lambda: print_windows([window]))


@app.command("resume")
def resume_nodes(host_lists: NodesArgument, config: ConfigOption = None) -> None:
    """Return drained nodes to service."""
    with open_client(config) as client:
        _print_nodes(client.resume_nodes(_expand_host_lists(host_lists)))


@app.command("history")
def show_history(
    name: Annotated[str, typer.Argument(metavar="NODE")],
    at: Annotated[
        str | None, typer.Option(metavar="TIME", help="Such as '2027-01-08 14:30' or '10m ago'.")
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Show who owned a node, and why that changed."""
    with open_client(config) as client:
        history = client.get_node_history(name, at=parse_time("--at", at))
    print_result(history, lambda: _print_history(history))


def _print_history(history: NodeHistory) -> None:
    print(f"Owner of {history.node} at {format_time(history.time)}: {history.owner or 'none'}")
    _print_ownerships(history.ownerships)


def _print_ownerships(ownerships: list[Ownership]) -> None:
    rows = (
        (
            ownership.owner,
            ownership.user,
            ownership.epoch,
            format_time(ownership.start_time),
            ownership.start_reason,
            format_time(ownership.end_time),
            ownership.end_reason,
        )
        for ownership in ownerships
    )
    print_table(("OWNER", "USER", "EPOCH", "START", "START REASON", "END", "END REASON"), rows)


@app.command("remove")
def remove_nodes(host_lists: NodesArgument, config: ConfigOption = None) -> None:
    """Forget nodes whose agents have stopped. A node joins again when its agent starts."""
    names = _expand_host_lists(host_lists)
    with open_client(config) as client:
        _check_names(set(names), client.list_nodes())
        client.remove_nodes(names)
    print_result(names, f"removed {format_nodes(names)}")


def _check_names(names: set[str], nodes: list[Node]) -> None:
    if unknown_names := names - {node.name for node in nodes}:
        raise NotFoundError(f"NODES names {len(unknown_names)} unknown nodes, such as {min(unknown_names)!r}")


def _expand_host_lists(host_lists: list[str]) -> list[str]:
    from nodelease.protocol.host_lists import expand_host_list  # Imports ClusterShell, which costs 30 ms.

    return expand_host_list("NODES", " ".join(host_lists))


def _print_nodes(nodes: list[Node]) -> None:
    headers = ["NAME", *(name.upper() for name in _COLUMNS)]
    rows = ((node.name, *_describe_node(node).values()) for node in nodes)
    print_result(nodes, lambda: print_table(headers, rows))


def _describe_node(node: Node) -> dict[str, object]:
    return {name: get_value(node) for name, get_value in _COLUMNS.items()}
