"""`nodelease maintenance`. `node drain --start` creates a window."""

from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_nodes, format_time
from nodelease.protocol.maintenance import MaintenanceWindow

app = typer.Typer()


@app.command("list")
def list_maintenance(config: ConfigOption = None) -> None:
    """List the pending and active windows. `node drain --start` creates one."""
    with open_client(config) as client:
        windows = client.list_maintenance()
    print_result(windows, lambda: print_windows(windows))


@app.command("delete")
def delete_maintenance(
    name: Annotated[str, typer.Argument(metavar="NAME")], config: ConfigOption = None
) -> None:
    """Cancel a pending window, or end an active one."""
    with open_client(config) as client:
        print_result(client.delete_maintenance(name), f"{name}: deleted")


def print_windows(windows: list[MaintenanceWindow]) -> None:
    rows = (
        (w.name, w.state, format_nodes(w.nodes), format_time(w.start_time), format_time(w.end_time), w.reason)
        for w in windows
    )
    print_table(("NAME", "STATE", "NODES", "START", "END", "REASON"), rows)
    for window in windows:
        if window.unconfirmed_nodes:
            print(f"{window.name}: no agent has proven {format_nodes(window.unconfirmed_nodes)} empty")
        for name in window.pilots_below_minimum:
            print(f"{window.name}: pilot {name} has fewer other nodes than its --min-nodes")
