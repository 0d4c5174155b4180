"""No option of any command drops a repeated value."""

import pytest
import typer
from typer.core import TyperCommand, TyperOption

from nodelease.cli.main import _NOUNS_WITHOUT_VERBS, NOUNS, import_application, run_command
from tests.documentation import ROOT


@pytest.fixture
def invocations(monkeypatch):
    """The parameters of each command that would have run."""
    parameters = []
    monkeypatch.setattr(TyperCommand, "invoke", lambda _, context: parameters.append(context.params))
    return parameters


def iterate_options(noun):
    for verb, command in typer.main.get_group(import_application(noun)).commands.items():
        words = [noun] if noun in _NOUNS_WITHOUT_VERBS else [noun, verb]
        yield from ((words, option) for option in command.params if isinstance(option, TyperOption))


@pytest.mark.parametrize("noun", NOUNS)
def test_second_value_of_an_option_is_refused(noun, invocations, run_json):
    for words, option in iterate_options(noun):
        flag = option.opts[0]
        if option.multiple or option.is_flag:
            continue
        message = run_json(*words, flag, "1", f"{flag}=2", exit_code=2)["message"]
        assert message.startswith(flag) and "has more than one value" in message
    assert invocations == []


def test_config_before_the_noun_counts_as_a_value(invocations, run_json):
    error = run_json("--config", "a", "pilot", "list", "--config", "b", exit_code=2)
    assert "--config has more than one value" in error["message"]


def test_repetition_that_drops_no_value_is_accepted(invocations):
    options = ["--node", "a", "--node", "a", "--pty", "--pty", "--env", "A=1", "--env", "B=2"]
    assert run_command(["exec", *options, "--", "echo", "--node", "b"]) == 0
    [parameters] = invocations
    assert (parameters["node"], list(parameters["environment"])) == ("a", ["A=1", "B=2"])


def test_negated_flags_override_those_of_the_agent_unit(invocations):
    line = (ROOT / "deploy/nodelease-agent.service").read_text().partition("ExecStart=")[2].splitlines()[0]
    arguments = line.replace("$NODELEASE_AGENT_OPTIONS", "--no-dedicated --no-cgroups").split()[1:]
    assert run_command(arguments) == 0
    assert (invocations[0]["is_dedicated"], invocations[0]["uses_cgroups"]) == (False, False)
