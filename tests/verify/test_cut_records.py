import msgspec
import pytest

from nodelease.verify.evidence import Evidence

RECORD = b'["start",1.5,"n1","pilot:p",1,7,1,"pilot:p"]'


def read_records(directory, data):
    evidence = Evidence(directory, ["n1"])
    (directory / "records.jsonl").write_bytes(data)
    evidence.read_new_records()
    return evidence.records


@pytest.mark.parametrize("length", [1, 2, 5, 20, len(RECORD) - 1, len(RECORD)])
def test_record_after_a_cut_one_is_read(tmp_path, length):
    data = RECORD[:length] * 2 + RECORD.replace(b"7", b"8") + b"\n"
    assert [record.task_id for record in read_records(tmp_path, data)] == [8]


def test_cut_record_of_a_violation_is_an_error(tmp_path):
    with pytest.raises(msgspec.DecodeError):
        read_records(tmp_path, b'["overlap",1.5,"n' + RECORD + b"\n")
