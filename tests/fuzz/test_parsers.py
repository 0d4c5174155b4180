"""Each parser returns a value or raises `InvalidInputError` for mutations of valid input."""

import contextlib
import re
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from nodelease import InvalidInputError, TaskSpec, read_task_file
from nodelease.client.config import load_client_config
from nodelease.client.specs import parse_ranges
from nodelease.client.task_template import expand_rows
from nodelease.client.times import parse_time
from nodelease.config import load_site_config
from nodelease.protocol.batch_scripts import translate_script
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.host_lists import expand_host_list
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.message import Command
from nodelease.simulation.replay.swf import read_trace

SITE_TEXT = (Path(__file__).parents[2] / "deploy" / "site.toml").read_text() + (
    '[timeouts]\nnode_lease_s = "2m"\n[policy]\nmin_loan_s = 3\n[[hook]]\nname = "a"\ncommand = ["true"]\n'
)
CLIENT_TEXT = 'endpoints = ["https://head1:7421"]\nca_file = "~/ca.pem"\ntoken = "abc"\ntimeout_s = "1m"\n'
TASK_TEXT = '{"command": ["echo", "1"], "array": "1-9:2", "estimate": "2m", "env": {"A": "b"}, "slots": 2}\n'
SCRIPT_TEXT = (
    "#!/bin/sh -e\n#SBATCH -N 2-4 -n8 --ntasks-per-node=4 -t 1-2:30 --mem=4G --gres=gpu:2 -d afterok:a\n"
    "#SBATCH --signal=B:USR1@60 --export=A,B=1 -D 'a b' -o %j.txt\nsrun true\n"
)
TRACE_TEXT = (
    "; MaxNodes: 8\n1 0 5 60 4 -1 -1 4 100 -1 1 1 1 1 1 1 -1 -1\n2 9 5 60 2 -1 -1 2 90 -1 1 1 1 1 1 1 -1 -1\n"
)
FRAGMENTS = (
    *("", "0", "-1", "1e999", "nan", "inf", "9" * 12, "9" * 400, "9" * 5000, "²", "٣", "1.5", "true", "null"),
    *(
        "[" * 5000,
        "{" * 5000,
        "[]",
        "{}",
        '"',
        "\\u0000",
        "\\ud800",
        "\0",
        "\r\n",
        "\ufeff",
        "~nobody1",
        "1979-05-27",
    ),
    *",;:-/@!&^*[]=",
)

# Test ID: (valid input, parser)
TEXT_PARSERS = {
    "duration": ("1h30m 2.5s", lambda text: parse_duration("value", text)),
    "clock_duration": ("2-01:30:00", lambda text: parse_duration("value", text)),
    "time": ("2027-01-08T14:30:00+01:00", lambda text: parse_time("value", text)),
    "relative_time": ("10m ago", lambda text: parse_time("value", text)),
    "ranges": ("1,5-99:2", lambda text: parse_ranges("value", text)),
    "host_list": ("r[1-2]n[01-10/2],login1", lambda text: expand_host_list("value", text)),
    "address": ("[::1]:7420", split_address),
}
FILE_PARSERS = {
    "site": (SITE_TEXT, load_site_config),
    "client": (CLIENT_TEXT, load_client_config),
    "task_file": (TASK_TEXT, read_task_file),
    "rows": ('a;"b c"\n1;"2"\n', lambda path: list(expand_rows(path, TaskSpec(command=("echo", "{a}"))))),
    "batch_script": (
        SCRIPT_TEXT,
        lambda path: translate_script(path.read_bytes(), Command(("job.sh",)), {}, is_urgent=False),
    ),
    "trace": (TRACE_TEXT, read_trace),
}


@st.composite
def mutate_text(draw, text):
    """Replace, or insert before, a few tokens."""
    tokens = re.findall(r"\w+|\W", text)
    for _ in range(draw(st.integers(1, 3))):
        index = draw(st.sampled_from(range(len(tokens))))
        fragment = draw(st.sampled_from(FRAGMENTS) | st.text(max_size=3))
        tokens[index] = fragment + (tokens[index] if draw(st.booleans()) else "")
    return "".join(tokens)


@pytest.mark.parametrize("name", [*TEXT_PARSERS, *FILE_PARSERS])
def test_parser_raises_only_invalid_input_errors(name, create_settings, tmp_path):
    valid_text, parser = (TEXT_PARSERS | FILE_PARSERS)[name]

    def parse_text(text):
        if name in TEXT_PARSERS:
            return parser(text)
        (tmp_path / "input").write_bytes(text.encode())
        return parser(tmp_path / "input")

    @create_settings(100)
    @given(mutate_text(valid_text))
    def check_mutation(text):
        with contextlib.suppress(InvalidInputError):
            parse_text(text)

    assert parse_text(valid_text)
    check_mutation()


@pytest.mark.parametrize("host_list", ["n[1-99999999999]", "a[1-9999]b[1-9999]", "n[1-600000],m[1-600000]"])
def test_huge_host_list_is_refused_before_it_is_expanded(host_list):
    with pytest.raises(InvalidInputError, match="1 to 1000000 nodes"):
        expand_host_list("nodes", host_list)
