"""`nodelease demo`."""

import itertools
import string
from collections import Counter
from typing import Annotated

import typer
from rich.text import Text

from nodelease.cli.common import create_console, is_json_output, print_fields, print_result
from nodelease.demo import DemoResult, run_demo
from nodelease.protocol.resources import Node

app = typer.Typer()

_ROW_LENGTH = 50
_PILOT_COLORS = ("blue", "green", "cyan", "magenta", "yellow")


@app.command()
def show_demo(
    nodes: Annotated[int, typer.Option(min=1, max=1000, help="The number of nodes.")] = 50,
    slots: Annotated[int, typer.Option(min=1, max=64, help="The tasks that each node runs at once.")] = 4,
) -> None:
    """Run the main job on a temporary local cluster, and check the gate."""
    console = create_console(is_stderr=is_json_output())
    result = run_demo(
        nodes,
        slots,
        show_step=lambda text: console.print(text, style="bold"),
        show_nodes=lambda node_list: console.print(_draw_nodes(node_list)),
    )
    print_result(result, lambda: _print_summary(result))
    if not result.is_passed:
        raise typer.Exit(1)


def _draw_nodes(nodes: list[Node]) -> Text:
    """Return one character for each node, and a legend with each owner's node count."""
    owner_counts = Counter(node.owner if node.state == "owned" else None for node in nodes)
    cells = {owner: _get_cell(owner) for owner in owner_counts}
    text = Text()
    for index, node in enumerate(sorted(nodes, key=lambda node: node.name)):
        text.append("" if index % _ROW_LENGTH else "\n  ")
        text.append(*cells[node.owner if node.state == "owned" else None])
    text.append("\n")
    legend = sorted(owner_counts.items(), key=lambda entry: entry[0] or "~")
    for (owner, count), separator in zip(legend, itertools.cycle(("\n  ", "", "")), strict=False):
        text.append(separator).append(*cells[owner]).append(f" {owner or 'no owner':<14}{count:>4}     ")
    return text.append("\n")


def _get_cell(owner: str | None) -> tuple[str, str]:
    """Return the character and the style of `owner`. The workload's pilots are numbered from 1."""
    if owner is None:
        return ".", "dim"
    if not owner.startswith("pilot:"):
        return "#", "bold white on red"
    index = int(owner.removeprefix("pilot:pilot")) - 1
    return string.ascii_lowercase[index], _PILOT_COLORS[index % len(_PILOT_COLORS)]


def _print_summary(result: DemoResult) -> None:
    print()
    print_fields(
        {
            "Request": f"{result.status}, {result.requested_node_count} of {result.node_count} nodes",
            "Reason": result.reason,
            "Start latency": f"{result.start_latency_s:.2f} s from the first send to the last node's start",
            "MPI": None if result.world_size is None else f"one world of {result.world_size} ranks",
            "Regrowth": f"{result.regrowth_s:.2f} s from the command's end until 90% of its nodes ran tasks",
            "Tasks requeued": f"{result.gate.requeued_task_count} of {result.gate.task_count}",
        }
    )
    print(f"Gate: {result.gate.format_summary()}")
