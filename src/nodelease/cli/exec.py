"""`nodelease exec`, and the verbs `urgent exec` and `job exec`."""

import sys
from collections.abc import Callable
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, is_json_output, parse_assignments, print_result
from nodelease.cli.connection import (
    DirectoryOption,
    EnvironmentOption,
    ExportOption,
    create_command_argument,
    open_client,
)
from nodelease.client.client import Client
from nodelease.client.specs import create_command
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.launch import RunAccess
from nodelease.protocol.message import Command
from nodelease.protocol.resources import MAX_RANKS_PER_NODE

CommandArgument = Annotated[list[str], create_command_argument("The program of each rank of the step.")]
NodeOption = Annotated[str | None, typer.Option(metavar="NAME", help="Run on this node only.")]
AllOption = Annotated[bool, typer.Option("--all", help="Run on every node that the run holds.")]
RanksOption = Annotated[
    int | None,
    typer.Option(
        min=1, max=MAX_RANKS_PER_NODE, metavar="K", help="Default: the run's on all nodes, 1 on one."
    ),
]
TerminalOption = Annotated[bool, typer.Option("--pty", help="Give the step's one rank a terminal.")]

app = typer.Typer()


@app.command()
def execute_inside_run(
    command: CommandArgument,
    node: NodeOption = None,
    all_nodes: AllOption = False,
    ranks_per_node: RanksOption = None,
    has_terminal: TerminalOption = False,
    environment: EnvironmentOption = None,
    export: ExportOption = "ALL",
    working_directory: DirectoryOption = None,
) -> None:
    """Start a step from inside a request or a job, by default on all of its nodes, and wait for it."""
    import asyncio

    from nodelease.launch.environment import list_script_names
    from nodelease.launch.step_client import fetch_own_access

    if "ALL" in export.upper().replace(" ", "").split(","):
        export = ",".join([export, *list_script_names()])
    _execute_step(
        asyncio.run(fetch_own_access()),
        create_command(command, working_directory, parse_assignments("--env", environment), export),
        node,
        ranks_per_node,
        all_nodes=all_nodes or (node is None and not has_terminal),
        has_terminal=has_terminal,
    )


def add_exec_verb(noun_app: typer.Typer, get_access: Callable[[Client, str], RunAccess]) -> None:
    @noun_app.command("exec")
    def execute_from_outside(
        run_id: Annotated[str, typer.Argument(metavar="ID")],
        command: CommandArgument,
        node: NodeOption = None,
        all_nodes: AllOption = False,
        ranks_per_node: RanksOption = None,
        has_terminal: TerminalOption = False,
        environment: EnvironmentOption = None,
        export: ExportOption = "ALL",
        working_directory: DirectoryOption = None,
        config: ConfigOption = None,
    ) -> None:
        """Start a further step, by default on the first node. The exit code is the step's."""
        with open_client(config) as client:
            access = get_access(client, run_id)
        _execute_step(
            access,
            create_command(command, working_directory, parse_assignments("--env", environment), export),
            node,
            ranks_per_node,
            all_nodes=all_nodes,
            has_terminal=has_terminal,
        )


def _execute_step(
    access: RunAccess,
    command: Command,
    node: str | None,
    ranks_per_node: int | None,
    *,
    all_nodes: bool,
    has_terminal: bool,
) -> None:
    from nodelease.launch import foreground, step_client  # The other verbs start without these.

    if node is not None and all_nodes:
        raise InvalidInputError(f"--node={node} and --all exclude each other; remove one")
    node_indices = step_client.select_node_indices(access, node, all_nodes=all_nodes)
    ranks_per_node = step_client.select_ranks_per_node(access, ranks_per_node, all_nodes=all_nodes)
    if has_terminal and (is_json_output() or len(node_indices) * ranks_per_node > 1):
        raise InvalidInputError("--pty is for one rank; remove --all, --ranks-per-node and --json")
    if is_json_output():
        outputs = {1: bytearray(), 2: bytearray()}
        result = foreground.run_in_foreground(
            access,
            node_indices,
            ranks_per_node,
            command,
            write_output=lambda key, data: outputs[key].extend(data),
        )
        stdout, stderr = (output.decode(errors="replace") for output in outputs.values())
        summary = {"exit_code": result.exit_code, "failure": result.failure, "reason": result.reason}
        print_result(summary | {"stdout": stdout, "stderr": stderr}, "")
    else:
        result = foreground.run_in_foreground(
            access, node_indices, ranks_per_node, command, has_terminal=has_terminal
        )
        if result.reason is not None:
            print(f"nodelease: {result.reason}", file=sys.stderr)
        if result.failure is not None:
            print(f"nodelease: the step has failed: {result.failure}", file=sys.stderr)
    raise typer.Exit(foreground.get_shell_exit_code(result.exit_code))
