from tests.reproductions.catalog import DIRECTORY, list_scripts


def test_marks_name_only_existing_scripts_and_each_once():
    names = [line.split()[0] for line in (DIRECTORY / "marks.txt").read_text().splitlines()]
    assert len(names) == len(set(names)) and set(names) <= set(list_scripts())
