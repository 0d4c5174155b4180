import pytest
from msgspec.structs import replace

from nodelease.protocol.message import Command
from nodelease.protocol.resources import JobSpec, UrgentSpec
from nodelease.scheduler.records import RunRecord, UrgentRecord, encode_record
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.store.client import create_put
from nodelease.store.large_values import MAX_VALUE_BYTES
from nodelease.store.redo_log import create_transactions

SMALL_COMMAND = Command(("true",))
LARGE_COMMAND = Command(("true",), environment={"PATH": "x" * 50_000})


def create_record(command, reason=None):
    fields = {"id": "scan", "nodes": 1, "walltime_s": 1.0, "command": command}
    urgent = UrgentRecord(UrgentSpec(deadline_s=1.0, **fields))
    return RunRecord("user", JobSpec(**fields), 1, "starting", 0.0, urgent, reason=reason)


def commit_changes(store, codec, records, deleted_keys=()):
    """Return the number of bytes written."""
    puts, deletes = codec.encode_changes(records, deleted_keys)
    assert list(create_transactions(b"guard", [create_put(key.encode(), puts[key]) for key in puts]))
    for key in deletes:
        store.pop(key, None)
    store.update(puts)
    return sum(map(len, puts.values()))


@pytest.mark.parametrize("is_new_term", [False, True])
def test_large_command_is_written_once(is_new_term):
    store, codec, record = {}, LedgerCodec(), create_record(LARGE_COMMAND)
    assert 50_000 < commit_changes(store, codec, [record]) < 51_000
    if is_new_term:
        [record] = (codec := LedgerCodec()).decode_values(store)
    record.state = "running"
    assert commit_changes(store, codec, [record]) < 1000
    [loaded] = LedgerCodec().decode_values(store)
    assert encode_record(loaded) == encode_record(replace(create_record(LARGE_COMMAND), state="running"))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a command of up to 4 KiB is in its run's record"
)
def test_release_of_many_jobs_writes_no_command_again():
    store, codec = {}, LedgerCodec()
    record = create_record(Command(("true",), environment={"DATA": "x" * 3800}))
    records = [
        replace(record, spec=replace(record.spec, id=f"j{index}"), urgent=None) for index in range(100)
    ]
    commit_changes(store, codec, records)
    assert commit_changes(store, codec, [replace(each, state="queued") for each in records]) < 100 * 1000


@pytest.mark.parametrize("is_new_term", [False, True])
def test_record_of_any_size_is_read_back_and_leaves_no_key(is_new_term):
    store, codec = {}, LedgerCodec()
    for command, reason_length, expected_key_count in (
        (SMALL_COMMAND, 1, 1),
        (LARGE_COMMAND, 2 * MAX_VALUE_BYTES, 4),
        (LARGE_COMMAND, MAX_VALUE_BYTES, 3),
        (SMALL_COMMAND, 1, 1),
        (LARGE_COMMAND, MAX_VALUE_BYTES, 3),
    ):
        record = create_record(command, "x" * reason_length)
        commit_changes(store, codec, [record])
        reader = LedgerCodec()
        assert list(map(encode_record, reader.decode_values(store))) == [encode_record(record)]
        assert len(store) == expected_key_count
        codec = reader if is_new_term else codec
    commit_changes(store, codec, [], [record.key])
    assert store == {}
