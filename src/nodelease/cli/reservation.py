"""`nodelease reservation`."""

from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, LabelOption, parse_assignments, print_result, print_table
from nodelease.cli.connection import (
    create_duration_option,
    create_node_count_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.display import format_assignments, format_time
from nodelease.cli.runs import NodeGpusOption, NodeMemoryOption
from nodelease.client.times import parse_time
from nodelease.protocol.resources import Reservation

NameArgument = Annotated[str, typer.Argument(metavar="NAME")]

app = typer.Typer()


@app.command("create")
def create_reservation(
    name: NameArgument,
    user: Annotated[str, typer.Option("--user", metavar="USER", help="Whose urgent requests it serves.")],
    nodes: Annotated[int, create_node_count_option("The number of nodes.")],
    start: Annotated[str, typer.Option(metavar="TIME", help="Such as now, 14:30 or '2027-01-08 14:30'.")],
    duration: Annotated[str, create_duration_option("From the start.")],
    label: LabelOption = None,
    gpus: NodeGpusOption = None,
    memory_mb: NodeMemoryOption = None,
    config: ConfigOption = None,
) -> None:
    """Guarantee a user N nodes for urgent requests during a period. Exit code 3 if it cannot be kept."""
    with open_client(config) as client:
        reservation = client.create_reservation(
            name,
            user=user,
            nodes=nodes,
            start_time=parse_time("--start", start) or 0.0,
            duration_s=parse_duration_option("--duration", duration),
            labels=parse_assignments("--label", label),
            gpus=gpus,
            memory_mb=memory_mb,
        )
    period = f"from {format_time(reservation.start_time)} to {format_time(reservation.end_time)}"
    print_result(reservation, f"{name}: {reservation.node_count} nodes for {reservation.user} {period}")


@app.command("list")
def list_reservations(config: ConfigOption = None) -> None:
    """List the pending and active reservations."""
    with open_client(config) as client:
        reservations = client.list_reservations()
    headers = ("NAME", "USER", "STATE", "NODES", "USED", "START", "END", "CONSTRAINTS")
    print_result(reservations, lambda: print_table(headers, map(_format_row, reservations)))


@app.command("delete")
def delete_reservation(name: NameArgument, config: ConfigOption = None) -> None:
    """End a reservation. Requests that were granted keep their nodes."""
    with open_client(config) as client:
        print_result(client.delete_reservation(name), f"{name}: deleted")


def _format_row(reservation: Reservation) -> tuple[object, ...]:
    sizes = {"gpus": reservation.gpus, "memory_mb": reservation.memory_mb}
    return (
        reservation.name,
        reservation.user,
        f"{reservation.state}, lacks {count}"
        if (count := reservation.missing_node_count)
        else reservation.state,
        reservation.node_count,
        reservation.used_node_count,
        format_time(reservation.start_time),
        format_time(reservation.end_time),
        format_assignments({**reservation.labels, **{key: size for key, size in sizes.items() if size}}),
    )
