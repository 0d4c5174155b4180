import os

import msgspec
import pytest

from nodelease.agent.output.staging import UnsavedFiles
from nodelease.agent.spool import CELL_BYTES, Spool, SpoolRecord, write_record
from nodelease.agent.supervisor.output import MAX_INLINE_BYTES
from nodelease.protocol.attempts import AttemptId, Outcome, Output
from nodelease.protocol.errors import InvalidInputError


def create_outcome(task_id, epoch=5):
    output = Output(bytes([task_id % 256]) * MAX_INLINE_BYTES)
    return Outcome(AttemptId(task_id, 1), epoch, "exited", 0, 1.5, output, output)


@pytest.fixture
def restart_spool(tmp_path):
    spools = []

    def restart():
        spools.append(Spool(tmp_path))
        return spools[-1], spools[-1].load_outcomes()

    yield restart
    for spool in spools:
        spool.close_file()


def test_only_unconfirmed_outcomes_survive_and_cells_are_reused(tmp_path, restart_spool):
    spool, _ = restart_spool()
    for task_id in range(1, 1001):
        spool.add_outcome("q", create_outcome(task_id))
        if task_id not in (7, 500):
            spool.delete_outcome(create_outcome(task_id))
    spool, records = restart_spool()
    assert records == [SpoolRecord("q", create_outcome(7)), SpoolRecord("q", create_outcome(500))]
    spool.add_outcome("other", create_outcome(7, epoch=6))
    assert spool.read_outcomes(6, lambda _: True) == [SpoolRecord("other", create_outcome(7, epoch=6))]
    assert restart_spool()[1] == [*records, SpoolRecord("other", create_outcome(7, epoch=6))]
    assert (tmp_path / "spool" / "outcomes").stat().st_size <= 3 * CELL_BYTES


def test_incomplete_write_loses_only_its_own_outcome(tmp_path, restart_spool):
    spool, _ = restart_spool()
    for task_id in (1, 2):
        spool.add_outcome("q", create_outcome(task_id))
    with open(tmp_path / "spool" / "outcomes", "r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
    assert restart_spool()[1] == [SpoolRecord("q", create_outcome(2))]


def test_later_version_is_refused(tmp_path, restart_spool):
    restart_spool()
    (tmp_path / "spool" / "outcomes").write_bytes(b"\3" + bytes(100))
    with pytest.raises(InvalidInputError, match="version=3"):
        restart_spool()


def test_version_1_files_are_migrated(tmp_path, restart_spool):
    directory = tmp_path / "spool" / "5"
    directory.mkdir(parents=True)
    record = {"version": 1, "queue_id": "q", "outcome": create_outcome(1)}
    (directory / "1.1").write_bytes(msgspec.msgpack.encode(record))
    (directory / "2.1").touch()
    assert restart_spool()[1] == [SpoolRecord("q", create_outcome(1))]
    assert not directory.exists()
    assert restart_spool()[1] == [SpoolRecord("q", create_outcome(1))]


@pytest.mark.parametrize(("next_name", "expected_count"), [("node1", 1), ("node2", 0)])
def test_outcomes_stay_only_with_their_node(tmp_path, next_name, expected_count):
    spool = Spool(tmp_path)
    spool.claim_file("node1")
    spool.add_outcome("queue", Outcome(AttemptId(1, 1), 1, "exited", 0, 1.0))
    spool.claim_file(next_name)
    assert len(spool.load_outcomes()) == expected_count
    spool.close_file()


def test_outcome_with_unsaved_files_does_not_outlast_a_reboot(restart_spool):
    spool, _ = restart_spool()
    record = spool.create_record("q", create_outcome(1), UnsavedFiles([], "/results/1.1", None))
    descriptor = spool.open_writer()
    write_record(descriptor, 0, record)
    assert restart_spool()[1] == [record]
    write_record(descriptor, 0, record._replace(kernel_boot_id="earlier"))
    os.close(descriptor)
    assert restart_spool()[1] == []


@pytest.mark.parametrize("lost_index", [0, 1, 2])
def test_power_loss_drops_an_outcome_and_never_changes_it(tmp_path, restart_spool, lost_index):
    """The spool is not synced, so each 4 KiB page of it may be missing."""
    path, page_bytes = tmp_path / "spool" / "outcomes", 4096
    spool, _ = restart_spool()
    empty_content = path.read_bytes()
    spool.add_outcome("q", create_outcome(1))
    content = bytearray(path.read_bytes())
    offset = lost_index * page_bytes
    content[offset : offset + page_bytes] = empty_content[offset : offset + page_bytes].ljust(
        page_bytes, b"\0"
    )
    path.write_bytes(content)
    assert restart_spool()[1] == []
