import re

import pytest

from nodelease import InvalidInputError, TaskSpec, read_task_file
from nodelease.client.config import load_client_config
from nodelease.protocol.host_lists import expand_host_list, format_host_list, format_ordered_host_list

ROWS = '{"command": ["echo", "é\u2028"], "estimate_s": 120}\n{"command": ["true"], "array": [[1, 9, 2]]}\n'
TASKS = [
    TaskSpec(command=("echo", "é\u2028"), estimate_s=120),
    TaskSpec(command=("true",), array=((1, 9, 2),)),
]
VALID_FILES = {
    "clean": ROWS,
    "crlf_and_byte_order_mark": "\ufeff" + ROWS.replace("\n", "\r\n"),
    "blank_lines": "\n" + ROWS.replace("\n", "  \n \n"),
    "no_final_newline": ROWS.rstrip(),
    "letter_case": ROWS.replace("command", "Command"),
    "option_spellings": ROWS.replace('_s": 120', '": "2m"').replace("[[1, 9, 2]]", '"1-9:2"'),
    "null_field": ROWS.replace('"array"', '"retries": null, "array"'),
}


@pytest.mark.parametrize("content", VALID_FILES.values(), ids=VALID_FILES)
def test_task_file_is_read_as_saved(tmp_path, content):
    (tmp_path / "tasks.jsonl").write_bytes(content.encode())
    assert read_task_file(tmp_path / "tasks.jsonl") == TASKS


@pytest.mark.parametrize(
    ("row", "expected_text"),
    [
        (b'{"command": "echo hello"}', "never pass through a shell"),
        (b'{"command": []}', "command=[]"),
        (b'{"command": ["sleep", 5]}', "command[1]=5"),
        (b'{"command": ["true"], "slots": 0}', "slots=0"),
        (b'{"command": ["true"], "retry": 1}', "unknown field 'retry'"),
        (b'{"command": ["true"], "estimate_s": "1:30"}', "ambiguous"),
        (b'{"command": ["true"], "array": "9-1"}', "array='9-1'"),
        (b'{"command": ["true"]', "not valid JSON at character 21"),
        (b'{"command": ["true"], "retries": 1, "retries": 5}', "'retries' has more than one value"),
        (b'{"command": ["true"], "array": "1-10,000"}', "thousands separator"),
        (b'{"command": ["true"], "slots": 1.5}', "slots=1.5"),
        (b'{"command": ["true"], "retries": true}', "retries=True"),
        (b'{"command": ["true"], "estimate_s": NaN}', "estimate_s=nan"),
        (b'{"command": ["\xe9"]}', "UTF-8"),
    ],
)
def test_invalid_row_is_named_by_line_number(tmp_path, row, expected_text):
    (tmp_path / "tasks.jsonl").write_bytes(b'{"command": ["true"]}\n\n' + row)
    with pytest.raises(InvalidInputError, match=f"line 3: .*{re.escape(expected_text)}"):
        read_task_file(tmp_path / "tasks.jsonl")


def test_row_overrides_defaults(tmp_path):
    (tmp_path / "tasks.jsonl").write_text(ROWS)
    assert [task.estimate_s for task in read_task_file(tmp_path / "tasks.jsonl", estimate_s="5s")] == [120, 5]


def test_host_list_keeps_padding():
    names = expand_host_list("nodes", "node[0009-0011], gpu1")
    assert names == ["gpu1", "node0009", "node0010", "node0011"]
    assert format_host_list(names) == "gpu1,node[0009-0011]"


def test_folded_host_list_expands_to_its_names():
    names = ["login", "7", "8", "n9", "n09", "n10", "n010", "r1n1", "r1n2", "r2n1", "r2n2", "a1-ib", "a2-ib"]
    assert sorted(expand_host_list("nodes", format_host_list(names))) == sorted(names)


@pytest.mark.parametrize(
    "host_list",
    ["cn[0001-0300].hpc2.example.org", "x[8-10]c[0-7]n[0-1]", "r1n04,r[2-3]n[01-03]", "[7-8],login,n[9,11]"],
)
def test_ordered_host_list_folds_every_number_that_keeps_the_order(host_list):
    names = [name for part in re.split(r",(?![0-9])", host_list) for name in expand_host_list("nodes", part)]
    assert format_ordered_host_list(names) == host_list


@pytest.mark.parametrize("host_list", ["node[3-1]", "node[1-", "", "a[1-2000]b[1-2000]", "@group"])
def test_invalid_host_list_is_named(host_list):
    with pytest.raises(InvalidInputError, match="nodes="):
        expand_host_list("nodes", host_list)


def test_configuration_comes_from_argument_then_variable_then_local_cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("NODELEASE_CONFIG", raising=False)
    with pytest.raises(InvalidInputError, match="nodelease local up"):
        load_client_config()
    (tmp_path / "nodelease/local").mkdir(parents=True)
    for name in ("nodelease/local/client", "variable", "argument"):
        (tmp_path / f"{name}.toml").write_text(f'endpoints = ["https://127.0.0.1:1"]\ntoken = "{name}"')
    assert load_client_config().token == "nodelease/local/client"
    monkeypatch.setenv("NODELEASE_CONFIG", str(tmp_path / "variable.toml"))
    assert load_client_config().token == "variable"
    assert load_client_config(tmp_path / "argument.toml").token == "argument"
