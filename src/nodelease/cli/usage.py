"""`nodelease usage`."""

from typing import Annotated, Literal

import typer

from nodelease.cli.common import ConfigOption, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_time, format_work
from nodelease.client.times import parse_time
from nodelease.protocol.history import AccountUsage, Usage, UsageReport

app = typer.Typer()

_HEADERS = ("USER", "ALLOCATION", "NODE-HOURS", "COMPLETED SLOT-HOURS", "LOST SLOT-HOURS", "LOST")
_CHARGE_HEADERS = ("ACCOUNT", "NODE-HOURS", "CREDITED", "CHARGED")
_KIND_NAMES = {None: "total", "urgent": "urgent requests", "job": "jobs"}


@app.command()
def show_usage(
    since: Annotated[str | None, typer.Option(metavar="TIME", help="Such as 2027-01-01 or '7d ago'.")] = None,
    until: Annotated[str | None, typer.Option(metavar="TIME", help="Default: now.")] = None,
    by: Annotated[
        Literal["user", "account", "allocation"],
        typer.Option(case_sensitive=False, help="allocation: the charge of each that has ended."),
    ] = "user",
    config: ConfigOption = None,
) -> None:
    """Show the node-hours, completed work and lost work of each user and pilot, or what was charged."""
    period = {"since": parse_time("--since", since), "until": parse_time("--until", until)}
    with open_client(config) as client:
        if by == "allocation":
            allocations = client.list_charged_allocations(**period)
            rows = (
                (
                    a.owner,
                    a.user,
                    a.state,
                    format_time(a.start_time),
                    format_time(a.end_time),
                    *_format_charge(a),
                )
                for a in allocations
            )
            headers = ("ALLOCATION", "USER", "STATE", "START", "END", *_CHARGE_HEADERS)
            print_result(allocations, lambda: print_table(headers, rows))
            return
        report = client.get_usage(**period)
    if by == "account":
        print_result(
            report.accounts, lambda: print_table(_CHARGE_HEADERS, map(_format_charge, report.accounts))
        )
    else:
        print_result(report, lambda: _print_report(report))


def _format_charge(usage: AccountUsage) -> tuple[object, ...]:
    amounts = usage.node_s, usage.credited_node_s, usage.charged_node_s
    return usage.account, *(f"{node_s / 3600:.3f}" for node_s in amounts)


def _print_report(report: UsageReport) -> None:
    print(f"From {format_time(report.start_time)} to {format_time(report.end_time)}")
    rows = sorted([*report.allocations, *report.users], key=lambda usage: usage.user)
    print_table(_HEADERS, map(_format_usage, rows))


def _format_usage(usage: Usage) -> tuple[object, ...]:
    killed_slot_s = usage.measured_killed_slot_s if usage.killed_slot_s is None else usage.killed_slot_s
    work_slot_s = usage.completed_slot_s + killed_slot_s
    has_workers = usage.worker_slot_s or usage.killed_worker_count
    return (
        usage.user,
        f"pilot {usage.pilot}" if usage.pilot else _KIND_NAMES[usage.kind],
        f"{usage.node_s / 3600:.3f}",
        format_work(usage.completed_slot_s / 3600, "{:.3f}", is_complete=not usage.worker_slot_s),
        format_work(killed_slot_s / 3600, "{:.3f}", is_complete=not usage.killed_worker_count),
        f"{killed_slot_s / work_slot_s:.1%}" if work_slot_s and not has_workers else None,
    )
