import pytest

from nodelease import InvalidInputError, TaskSpec
from nodelease.client.task_template import expand_lines, expand_rows

ROW_TEMPLATE = TaskSpec(command=("fit", "{scan}", "--energy={Energy}"))
ROW_FILES = {
    "clean": b"scan,energy\na b,8.5\n{energy},9\n",
    "spreadsheet": b"\xef\xbb\xbfScan;ENERGY;note\r\na b;8.5;x,y\r\n;;\r\n{energy};9;\r\n\r\n",
    "quoted_tabs": b'\n"energy"\t"scan"\n"8.5"\t"a b"\n9\t{energy}',
    "spaces": b'scan, energy\n"a b", 8.5\n {energy} , "9"\n',
}
INVALID_ROW_FILES = {
    "line 1: .*0 columns named 'energy'": b"scan,kev\na,1\n",
    "line 1: .*2 columns named 'scan'": b"scan,energy,Scan\na,1,b\n",
    "line 4: .*3 fields": b"scan,energy\na,1\n\nb,8,5\n",
    "line 2: .*'energy' is empty": b"scan,energy\na,\n",
    "line 2: unexpected end": b'scan,energy\n"a,1\nb,2\n',
    "line 2: .*UTF-8": b"scan,energy\n\xe9,1\n",
    "no row": b"scan,energy\n",
    "no tasks": b"\n",
}


@pytest.mark.parametrize("content", ROW_FILES.values(), ids=ROW_FILES)
def test_rows_become_commands(tmp_path, content):
    (tmp_path / "scans.csv").write_bytes(content)
    commands = [task.command for task in expand_rows(tmp_path / "scans.csv", ROW_TEMPLATE).values()]
    assert commands == [("fit", "a b", "--energy=8.5"), ("fit", "{energy}", "--energy=9")]


@pytest.mark.parametrize(("message", "content"), INVALID_ROW_FILES.items())
def test_bad_row_is_named(tmp_path, message, content):
    (tmp_path / "scans.csv").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message):
        expand_rows(tmp_path / "scans.csv", ROW_TEMPLATE)


def test_lines_stay_text(tmp_path):
    path = tmp_path / "scans.txt"
    path.write_bytes(b"\xef\xbb\xbfa b \r\n\r\n$HOME \\1\r\n")
    tasks = expand_lines(path, TaskSpec(command=("fit", "{}.h5")))
    assert {number: task.command[1] for number, task in tasks.items()} == {1: "a b.h5", 3: "$HOME \\1.h5"}
    with pytest.raises(InvalidInputError, match="would run as code"):
        expand_lines(path, TaskSpec(command=("/bin/bash", "-ec", "fit {}")))
    assert expand_lines(path, TaskSpec(command=("sh", "-c", "{}")))[3].command == ("sh", "-c", "$HOME \\1")
    with pytest.raises(InvalidInputError, match="no placeholder"):
        expand_lines(path, TaskSpec(command=("fit",)))
