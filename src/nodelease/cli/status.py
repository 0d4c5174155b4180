"""`nodelease status`."""

import contextlib
import sys
import time
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, is_json_output, print_fields, print_result
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_counts
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import Status

app = typer.Typer()

WATCH_INTERVAL_S = 1.0


@app.command()
def show_status(
    is_watching: Annotated[bool, typer.Option("--watch", help="Update every second until Ctrl-C.")] = False,
    config: ConfigOption = None,
) -> None:
    """Show the state of the cluster, and how many nodes an urgent request could get now."""
    if is_watching and is_json_output():
        raise InvalidInputError("--watch cannot be combined with --json, which prints one value")
    with open_client(config) as client:
        status = client.get_status()
        print_result(status, lambda: _print_status(status))
        with contextlib.suppress(KeyboardInterrupt):
            while is_watching:
                time.sleep(WATCH_INTERVAL_S)
                status = client.get_status()
                print("\x1b[H\x1b[2J" if sys.stdout.isatty() else "")
                _print_status(status)
                sys.stdout.flush()


def _print_status(status: Status) -> None:
    fields: dict[str, object] = {
        "leader": f"{status.leader} (term {status.term})",
        "nodes": f"{status.node_count} ({format_counts(status.node_counts) or 'none registered'})",
        "available to urgent requests": (
            f"{status.urgent_available_node_count} (headroom {status.urgent_headroom_nodes})"
        ),
        "loaned nodes": status.loaned_node_count,
        "service hosts": status.service_host_count,
        "pilots": format_counts(status.pilot_counts) or "none",
        "tasks": format_counts(status.task_counts) or "none",
        "urgent requests": format_counts(status.urgent_counts) or "none",
        "jobs": format_counts(status.job_counts) or "none",
    }
    print_fields(fields)
