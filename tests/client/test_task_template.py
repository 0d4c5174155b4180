import pytest

from nodelease import InvalidInputError, TaskSpec
from nodelease.client.task_template import expand_lines, expand_rows

ROW_TEMPLATE = TaskSpec(command=("fit", "{scan}", "--energy={Energy}"))
ROW_FILES = {
    "clean": b"scan,energy\na b,8.5\n{energy},9\n",
    "spreadsheet": b"\xef\xbb\xbfScan;ENERGY;note\r\na b;8.5;x,y\r\n;;\r\n{energy};9;\r\n\r\n",
    "quoted_tabs": b'\n"energy"\t"scan"\n"8.5"\t"a b"\n9\t{energy}',
    "excel_delimiter_line": b"sep=;\r\nscan;energy\r\na b;8.5\r\n{energy};9\r\n",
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
    commands = [task.command for _, task in expand_rows(tmp_path / "scans.csv", ROW_TEMPLATE)]
    assert commands == [("fit", "a b", "--energy=8.5"), ("fit", "{energy}", "--energy=9")]


@pytest.mark.parametrize(("message", "content"), INVALID_ROW_FILES.items())
def test_bad_row_is_named(tmp_path, message, content):
    (tmp_path / "scans.csv").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message):
        list(expand_rows(tmp_path / "scans.csv", ROW_TEMPLATE))


def test_lines_stay_text(tmp_path):
    path = tmp_path / "scans.txt"
    path.write_bytes(b"\xef\xbb\xbfa b \r\n\r\n$HOME \\1\r\n")
    tasks = expand_lines(path, TaskSpec(command=("fit", "{}.h5")))
    assert {number: task.command[1] for number, task in tasks} == {1: "a b.h5", 3: "$HOME \\1.h5"}
    with pytest.raises(InvalidInputError, match="would run as code"):
        list(expand_lines(path, TaskSpec(command=("/bin/bash", "-ec", "fit {}"))))
    assert dict(expand_lines(path, TaskSpec(command=("sh", "-c", "{}"))))[3].command == (
        "sh",
        "-c",
        "$HOME \\1",
    )
    with pytest.raises(InvalidInputError, match="no placeholder"):
        list(expand_lines(path, TaskSpec(command=("fit",))))
    with pytest.raises(InvalidInputError, match="not a placeholder"):
        list(expand_lines(path, TaskSpec(command=("fit", "{}", "{.}.png"))))


def expand_row(tmp_path, *arguments, **fields):
    (tmp_path / "scans.csv").write_text("scan;Energy (keV);2theta;T, K\nquartz;12.4;30;77\n")
    ((_, task),) = expand_rows(
        tmp_path / "scans.csv", TaskSpec(command=("fit", "{scan}", *arguments), **fields)
    )
    return task


@pytest.mark.parametrize(
    ("argument", "expected_argument"),
    [
        ("{Energy (keV)}/{ 2Theta }/{t, k}", "12.4/30/77"),
        ('{"scan": "{scan}", "options": {"n": 1}}', '{"scan": "quartz", "options": {"n": 1}}'),
        ("{print $1} x{2} {} ${HOME}", "{print $1} x{2} {} ${HOME}"),
        ("{{scan}} {{next}}", "{scan} {next}"),
        ("x{{2}} {{print $1}} ${{HOME}} {{{.Id}}}", "x{2} {print $1} ${HOME} {{.Id}}"),
    ],
)
def test_any_column_is_replaced_and_other_braces_stay(tmp_path, argument, expected_argument):
    assert expand_row(tmp_path, argument).command[2] == expected_argument


@pytest.mark.parametrize(
    "argument", ["{Energy (eV)}", "{2thta}", "{T,K}", "{2theta:.1f}", "${scan}", "{λ/Å}"]
)
def test_misspelled_placeholder_is_refused(tmp_path, argument):
    with pytest.raises(InvalidInputError, match="line 1"):
        expand_row(tmp_path, argument)


def test_line_template_has_escapes(tmp_path):
    (path := tmp_path / "scans.txt").write_text("{{a}}\n")
    ((_, task),) = expand_lines(path, TaskSpec(command=("fit", "{}", "{{text}}", "{{.}}{}")))
    assert task.command == ("fit", "{{a}}", "{text}", "{.}{{a}}")


def test_line_template_has_a_literal_pair_of_braces(tmp_path):
    (path := tmp_path / "scans.txt").write_text("a\n")
    template = TaskSpec(command=("sh", "-c", 'find "$1" -exec fit {{}} +', "{{}}{}", "{}"))
    ((_, task),) = expand_lines(path, template)
    assert task.command == ("sh", "-c", 'find "$1" -exec fit {} +', "{}a", "a")
    with pytest.raises(InvalidInputError, match="no placeholder"):
        list(expand_lines(path, TaskSpec(command=("fit", "{{}}"))))


def expand_value(tmp_path, value):
    (path := tmp_path / "scans.csv").write_text(f"value;unused\n{value};1,5\n")
    ((_, task),) = expand_rows(path, TaskSpec(command=("fit", "{value}")))
    return task.command[1]


@pytest.mark.parametrize(
    "value",
    [
        "12,4",
        "1,24E-03",
        "1.234,5",
        "1,234,567.8",
        "1\xa0234",
        "\u22123",
        "(1.5)",
        "12-",
        ",5",
        "1 234,5",
        "1'234.5",
        "1\u2019234",
        "1\u2009234",
        "1.234.567",
        "1.234.567.890",
    ],
)
def test_localized_number_is_refused(tmp_path, value):
    with pytest.raises(InvalidInputError, match=r"line 2: the column 'value' has .*misread"):
        expand_value(tmp_path, value)


@pytest.mark.parametrize(
    "value", ["-1234.5", "1,2,3", "(111)", "a,1", "10.0.0.1", "192.168.100.200", "1.2.3", "1 1 0"]
)
def test_other_value_is_passed_as_typed(tmp_path, value):
    assert expand_value(tmp_path, value) == value


def test_name_environment_and_working_directory_have_placeholders(tmp_path):
    task = expand_row(tmp_path, name="{scan}", environment={"ANGLE": "{2theta}"}, working_directory="/{scan}")
    assert (task.name, task.environment, task.working_directory) == ("quartz", {"ANGLE": "30"}, "/quartz")
