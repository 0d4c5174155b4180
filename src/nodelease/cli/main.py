"""The `nodelease` command. It imports only the module of the noun that is called."""

import copy
import importlib
import io
import os
import sys
from collections.abc import Callable, Collection
from functools import partial
from typing import Any, NoReturn

import typer
from typer.core import TyperOption

from nodelease.cli.common import COMMAND_LINE, JSON_OUTPUT, is_json_output, print_result
from nodelease.cli.errors import format_error
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.resources import ErrorBody
from nodelease.protocol.version import VERSION

NOUNS = {
    "demo": "Run the main job on a temporary local cluster, and check the gate.",
    "local": "Start and stop a cluster on this machine.",
    "slurm": "Run a cluster inside one Slurm job, or beside a Slurm site.",
    "pilot": "Start, resize and stop pilots.",
    "task": "Submit tasks to a pilot, and read their results.",
    "urgent": "Take nodes by a deadline, and run a command on them.",
    "job": "Queue batch jobs.",
    "reservation": "Guarantee a user nodes for urgent requests during a period.",
    "exec": "Start a step from inside an urgent request or a job.",
    "node": "List, drain and resume nodes.",
    "maintenance": "List and cancel the maintenance windows of `node drain --start`.",
    "loan": "List the nodes that are lent to pilots.",
    "status": "Show the state of the cluster.",
    "dashboard": "Print the address of the dashboard, and open it in a browser.",
    "events": "Show the history of node ownership, and who has changed what.",
    "usage": "Show the node-hours and the lost work of each user, pilot and account.",
    "account": "Give projects their members, budgets and shares.",
    "login": "Get a short-lived token through MUNGE.",
    "token": "Create and revoke users' tokens.",
    "simulate": "Replay a workload trace on virtual time.",
    "site": "Create a site's certificates, and enrol, rotate or revoke them.",
    "doctor": "Check this machine: containment, certificates, clock and the store.",
    "store": "Run a store member.",
    "scheduler": "Run a scheduler replica.",
    "agent": "Run the agent of a node or of a service host.",
}
_NOUNS_WITHOUT_VERBS = {
    "dashboard",
    "doctor",
    "login",
    "demo",
    "exec",
    "status",
    "events",
    "usage",
    "simulate",
}
_JSON_HELP = "With --json, every command prints one JSON value on standard output, errors included."


def main() -> NoReturn:
    if sys.stdout is None:  # It was closed, as by `>&-`.
        sys.stdout = open(os.devnull, "w")  # noqa: SIM115
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may lack characters of users' text.
    sys.exit(run_command(sys.argv[1:]))


def run_command(arguments: list[str]) -> int:
    """Run one command line, and return its exit code."""
    separator_index = arguments.index("--") if "--" in arguments else len(arguments)
    options = arguments[:separator_index]
    COMMAND_LINE.set(arguments)
    JSON_OUTPUT.set("--json" in options)
    options = _move_config_option([option for option in options if option != "--json"])
    try:
        _validate_encoding(arguments)
        exit_code = _dispatch_command([*options, *arguments[separator_index:]])
        sys.stdout.flush()
    except typer.TyperException as usage_error:
        context = getattr(usage_error, "ctx", None)
        hint = f" (see `{context.command_path} --help`)" if context else ""
        return _report_error(InvalidInputError(usage_error.format_message() + hint))
    except NodeleaseError as error:
        return _report_error(error)
    except typer.Abort:
        return _report_error(NodeleaseError("the input has ended, or the command was interrupted"))
    except MemoryError:
        return _report_error(NodeleaseError("this process has run out of memory"))
    except RuntimeError as error:
        if str(error) != "can't start new thread":
            raise
        message = "this process cannot start a thread (see `ulimit -u`); a sent call may still take effect"
        return _report_error(UnavailableError(message))
    except UnicodeError as error:
        return _report_error(InvalidInputError(f"a name or a file's text is not valid UTF-8: {error}"))
    except OSError as error:
        if options[1:2] == ["run"] and not error.filename:
            raise  # A daemon's log needs the traceback.
        return _report_error(
            NodeleaseError(f"{error.filename}: {error.strerror}" if error.filename else str(error))
        )
    return exit_code


def import_application(noun: str) -> typer.Typer:
    app: typer.Typer = importlib.import_module(f"nodelease.cli.{noun}").app
    return app


def _move_config_option(options: list[str]) -> list[str]:
    """Move `--config FILE` from before the noun or the verb to the end, where the command declares it."""
    for index, option in enumerate(options[:2]):
        if option.partition("=")[0] == "--config":
            end_index = index + (1 if "=" in option else 2)
            return [*options[:index], *options[end_index:], *options[index:end_index]]
    return options


def _validate_encoding(arguments: list[str]) -> None:
    for argument in arguments:
        try:
            argument.encode()
        except UnicodeEncodeError:
            raise InvalidInputError(f"{argument=} is not valid UTF-8") from None


def _dispatch_command(arguments: list[str]) -> int:
    if arguments == ["--version"]:
        print_result({"version": VERSION}, f"nodelease {VERSION}")
        return 0
    noun = arguments[0] if arguments else ""
    if noun in NOUNS:
        app, name, arguments = import_application(noun), f"nodelease {noun}", arguments[1:]
        if verbs := [verb for verb in app.registered_commands if [verb.name] == arguments[:1]]:
            app = copy.copy(app)  # Typer would inspect the signatures of the other verbs too.
            app.registered_commands = verbs
    else:
        app, name = _create_overview(), "nodelease"
    has_verbs = noun not in _NOUNS_WITHOUT_VERBS
    command = typer.main.get_group(app) if has_verbs else typer.main.get_command(app)
    command.params = [option for option in command.params if not str(option.name).endswith("_completion")]
    command.help = command.help or NOUNS.get(noun)
    commands = (command, *getattr(command, "commands", {}).values())
    for subcommand in commands:
        subcommand.epilog = subcommand.epilog or _JSON_HELP
        subcommand.parse_args = partial(_parse_arguments, subcommand.parse_args)  # type: ignore[method-assign]
    if has_verbs and not arguments and not is_json_output():
        command.main(["--help"], name, standalone_mode=False)
        return InvalidInputError.exit_code
    command.invoke = partial(_report_interruption, command.invoke)  # type: ignore[method-assign]
    try:
        exit_code = command.main(arguments, name, standalone_mode=False, help_option_names=["--help", "-h"])
    except NodeleaseError as error:
        return _report_error(
            error, [flag for each in commands for option in each.params for flag in option.opts]
        )
    return exit_code if isinstance(exit_code, int) else 0


def _parse_arguments(parse: Callable[[Any, list[str]], list[str]], context: Any, arguments: list[str]) -> Any:
    """Refuse different values of an option that is not repeatable. Typer would keep only the last.

    A flag has no value: `--no-cgroups` exists to override an earlier `--cgroups`.
    """
    options = [each for each in context.command.params if isinstance(each, TyperOption)]
    options = [option for option in options if not (option.multiple or option.is_flag)]
    for option in options:
        option.multiple = True
    values_by_name = context.command.make_parser(context).parse_args(list(arguments))[0]
    for option in options:
        option.multiple = False
        if len(values := list(dict.fromkeys(values_by_name.get(option.name, ())))) > 1:
            raise InvalidInputError(
                f"{option.opts[0]} has more than one value: {values}; it is not repeatable"
            )
    return parse(context, arguments)


def _report_interruption(invoke: Callable[[Any], Any], context: Any) -> Any:
    """Typer turns Ctrl-C into the exit code 130, without the JSON value that each command must print."""
    try:
        return invoke(context)
    except KeyboardInterrupt:
        message = "interrupted: only this command has ended, and any pilot or accepted task continues"
        print_result(ErrorBody("interrupted", message), lambda: None)
        raise


def _create_overview() -> typer.Typer:
    """Return an application that only lists the nouns, for `--help` and for an unknown noun."""
    app = typer.Typer(help="Move nodes between pilots, urgent requests and batch jobs without losing tasks.")
    for noun, description in NOUNS.items():
        app.command(noun, help=description)(lambda: None)
    return app


def _report_error(error: NodeleaseError, options: Collection[str] = ()) -> int:
    # A path may have undecodable bytes.
    message = format_error(error, options).encode(errors="backslashreplace").decode()
    try:
        sys.stdout.flush()
        print_result(ErrorBody(error.code, message), lambda: print(f"nodelease: {message}", file=sys.stderr))
    except OSError as output_error:
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # Otherwise the exit fails to flush it again.
        if not isinstance(output_error, BrokenPipeError):
            print(f"nodelease: {message}", file=sys.stderr)
    return error.exit_code
