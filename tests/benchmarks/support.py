"""Runs the programs of benchmarks/ as their users do."""

import contextlib
import re
import shlex
import subprocess
import sys
from pathlib import Path

BENCHMARK_DIRECTORY = Path(__file__).parents[2] / "benchmarks"
TIMEOUT_S = 280
GATE = "gate: PASSED"


@contextlib.contextmanager
def start_benchmark(command_line, directory, launcher=(sys.executable,)):
    """Yield the process of `command_line`, which begins with a program's file name, and end it afterwards."""
    program, *arguments = shlex.split(command_line)
    argv = [*launcher, BENCHMARK_DIRECTORY / program, *arguments]
    with subprocess.Popen(argv, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_output(process):
    """Return the standard output, once the process has exited with 0."""
    output, _ = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, output
    return output


def run_benchmark(command_line, directory):
    with start_benchmark(command_line, directory) as process:
        return read_output(process)


def assert_figures(output, *templates):
    """In each of `templates`, `#` matches a finite number and `*` any text within the line."""
    for template in templates:
        pattern = re.escape(template).replace(r"\#", r" *-?\d[\d.]*").replace(r"\*", ".*")
        assert re.search(pattern, output), f"{template=} matches nothing in:\n{output}"
