from unittest.mock import Mock

import msgspec
import pytest

from nodelease.pilot.queue.validation import EncodedSubmission
from nodelease.protocol.tasks import Submission
from nodelease.protocol.tokens import TokenSpec
from nodelease.protocol.validation import create_validation_error

TOKEN = {"sha256": "0" * 64, "user": "alice", "role": "user"}


def describe_error(document, document_type):
    """The text of msgspec's error is replaced, because any release may change it."""
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(msgspec.json.encode(document), type=document_type)
    return str(create_validation_error(msgspec.ValidationError("reworded"), document, document_type))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"estimate_s": 0}, "tasks[0].estimate_s=0 must be greater than 0"),
        ({"slots": 2**21}, "tasks[0].slots=2097152 must be at most 1048576"),
        ({"slots": "2"}, "tasks[0].slots='2' must be an integer"),
        ({"key": 1}, "tasks[0].key=1 must be a string or null"),
        ({"array": [[1, 2]]}, "tasks[0].array[0]=[1, 2] must have exactly 3 items"),
        ({"environment": {"A": 1}}, "tasks[0].environment['A']=1 must be a string"),
        ({"worker_request": "?"}, "tasks[0].worker_request='?' must be a base64 string or null"),
        ({"array": [[1, -2, 1]]}, "tasks[0].array[0][1]=-2 must be at least 0"),
        ({"after": [1, None]}, "tasks[0].after[1]=None must be an integer or a string"),
        ({"command": "true"}, "tasks[0].command='true' must be a list"),
        ({"command": ["a"] * 5 + [1, "a", 2]}, "tasks[0].command[5]=1 must be a string"),
        ({"environment": {"A": "", "B": 1, "C": 2}}, "tasks[0].environment['B']=1 must be a string"),
        ({"retries": True}, "tasks[0].retries=True must be an integer"),
        ({"slot": "secret"}, "'tasks[0].slot' is not a known key; did you mean slots?"),
    ],
)
def test_error_of_a_task_names_the_field_and_value(fields, expected):
    assert describe_error({"key": "a", "tasks": [{"command": ["true"]} | fields]}, Submission) == expected


@pytest.mark.parametrize(
    ("document", "expected"),
    [
        ({}, "sha256 is required"),
        ([], "the document=[] must be a mapping"),
        (TOKEN | {"sha256": "a"}, "sha256='a' must match [0-9a-f]{64}"),
        (TOKEN | {"role": "root"}, "role='root' must be one of admin, urgent, user, viewer"),
    ],
)
def test_error_of_a_token_names_the_field_and_value(document, expected):
    assert describe_error(document, TokenSpec) == expected


def test_field_that_is_decoded_later_is_not_blamed():
    document = {"key": "a", "tasks": [{}], "environment": {}, "working_directory": 3}
    assert describe_error(document, EncodedSubmission) == "working_directory=3 must be a string"


def test_long_list_takes_few_conversions(monkeypatch):
    convert = Mock(wraps=msgspec.convert)
    monkeypatch.setattr(msgspec, "convert", convert)
    document = {"key": "a", "tasks": [{"command": [""] * 100_000 + [1]}]}
    assert describe_error(document, Submission) == "tasks[0].command[100000]=1 must be a string"
    assert convert.call_count < 40
