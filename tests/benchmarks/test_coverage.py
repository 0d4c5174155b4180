"""Each program of benchmarks/ has a test in this directory."""

import re
from pathlib import Path

from tests.benchmarks.support import BENCHMARK_DIRECTORY


def test_each_program_begins_a_command_line_of_a_test_and_is_in_the_readme():
    programs = {path.name for path in BENCHMARK_DIRECTORY.glob("*.py") if '"__main__"' in path.read_text()}
    tests = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*.py"))
    assert set(re.findall(r'"(\w+\.py)[ "]', tests)) == programs
    assert set(re.findall(r"`(\w+\.py)\b", (BENCHMARK_DIRECTORY / "README.md").read_text())) == programs
