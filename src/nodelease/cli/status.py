"""`nodelease status`."""

import contextlib
import sys
import time
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, is_json_output, print_fields, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_counts, format_loss, format_time
from nodelease.client.client import Client
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.protocol.resources import Overview, Status

app = typer.Typer()

WATCH_INTERVAL_S = 1.0
WATCH_ROW_COUNT = 8  # Of each table.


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
        if not is_watching:
            print_result(status, lambda: _print_status(status))
            return
        with contextlib.suppress(KeyboardInterrupt):
            while True:
                _print_frame(client)
                sys.stdout.flush()
                time.sleep(WATCH_INTERVAL_S)


def _print_frame(client: Client) -> None:
    try:
        overview = client.get_overview(with_nodes=False)
    except UnavailableError as error:
        print(f"not current: {error}")
        return
    print("\x1b[H\x1b[2J" if sys.stdout.isatty() else "")
    _print_status(overview.status)
    _print_allocations(overview)


def _print_allocations(overview: Overview) -> None:
    tables: dict[tuple[str, ...], list[tuple[object, ...]]] = {
        ("URGENT", "USER", "STATE", "NODES", "WORK LOST", "TIMELINE"): [
            (
                request.id,
                request.user,
                request.state,
                request.secured_node_count,
                format_loss(request),
                ", ".join(f"{step} {time_s:.2f}s" for step, time_s in request.timeline.items()),
            )
            for request in overview.requests
        ],
        ("LOAN TO", "NODES", "RETURN", "WAITING"): [
            (loan.pilot, len(loan.nodes), format_time(loan.return_time), loan.waiting_owner)
            for loan in overview.loans
        ],
        ("PILOT", "USER", "STATE", "NODES", "TASKS", "REASON"): [
            (
                pilot.name,
                pilot.user,
                pilot.state,
                pilot.node_count,
                format_counts(pilot.task_counts),
                pilot.reason or pilot.wait_reason,
            )
            for pilot in sorted(overview.pilots, key=lambda pilot: -pilot.node_count)
        ],
    }
    for headers, rows in tables.items():
        if rows:
            print()
            print_table(headers, rows[:WATCH_ROW_COUNT])


def _print_status(status: Status) -> None:
    fields: dict[str, object] = {
        "leader": f"{status.leader} (term {status.term})",
        "version": status.version,
        "nodes": f"{status.node_count} ({format_counts(status.node_counts) or 'none registered'})",
        "available to urgent requests": (
            f"{status.urgent_available_node_count} (headroom {status.urgent_headroom_nodes})"
            + (f"; {count} are booked for later" if (count := status.urgent_booked_node_count) else "")
        ),
        "loaned nodes": status.loaned_node_count,
        "service hosts": status.service_host_count,
        "pilots": format_counts(status.pilot_counts) or "none",
        "tasks": format_counts(status.task_counts) or "none",
        "urgent requests": format_counts(status.urgent_counts) or "none",
        "jobs": format_counts(status.job_counts) or "none",
    }
    print_fields(fields)
    for warning in status.warnings:
        print(f"warning: {warning}")
