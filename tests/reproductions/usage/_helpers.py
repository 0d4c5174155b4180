"""What the reproductions of plain command-line use share."""

import json
import os
import subprocess
import sys
from importlib import metadata
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlparse

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import SetupError, run_cli

import nodelease

PILOT = "tomo"
INVALID_INPUT_EXIT_CODE = 2


class TaskOutcome(NamedTuple):
    state: str  # "rejected" if the submission has exit code 2.
    stdout: str
    stderr: str


def run_task(*arguments, **options):
    """Submit one task with `task submit ARGUMENTS`, wait for it, and return its `TaskOutcome`."""
    submission = run_cli("--json", "task", "submit", "--pilot", PILOT, *arguments, **options)
    if submission.returncode == INVALID_INPUT_EXIT_CODE:
        return TaskOutcome("rejected", "", json.loads(submission.stdout)["message"])
    if submission.returncode != 0:
        raise SetupError(f"{arguments=} has exit code {submission.returncode}: {submission.stdout}")
    task_id = json.loads(submission.stdout)["id_ranges"][0][0]
    run_cli("task", "wait", "--pilot", PILOT, task_id)
    task = json.loads(run_cli("--json", "task", "show", "--pilot", PILOT, task_id, check=True).stdout)
    stdout, stderr = (
        run_cli("task", "logs", "--pilot", PILOT, task_id, *flags, check=True).stdout
        for flags in ((), ("--stderr",))
    )
    return TaskOutcome(task["state"], stdout, stderr)


def find_example(name):
    """Return examples/`name` of $NODELEASE_SOURCE, or of the source tree of the installed nodelease."""
    roots = [os.environ.get("NODELEASE_SOURCE"), Path(nodelease.__file__).parents[2]]
    if origin := metadata.distribution("nodelease").read_text("direct_url.json"):
        roots.append(unquote(urlparse(json.loads(origin)["url"]).path))
    for root in filter(None, roots):
        if (path := Path(root, "examples", name)).exists():
            return path
    raise SetupError(f"examples/{name} was not found; set NODELEASE_SOURCE to the root of a clone")


def run_trigger(scan):
    """Run examples/beamline_trigger.py with an analysis that appends the scan's name to analyses.txt."""
    options = ("--nodes", "1", "--deadline", "3s", "--retry-delay", "0")
    command = ("sh", "-c", "echo $SCAN >> analyses.txt")
    return subprocess.run(
        [sys.executable, find_example("beamline_trigger.py"), scan, *options, "--", *command],
        capture_output=True,
        text=True,
        timeout=90,
    )
