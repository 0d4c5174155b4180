"""The names of the reproduction scripts, such as `tasks/delete_drops_accepted_tasks`."""

from pathlib import Path

DIRECTORY = Path(__file__).parent


def list_scripts():
    return sorted(f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("*/[a-z]*.py"))


def list_open_bugs():
    return (DIRECTORY / "open_bugs.txt").read_text().split()
