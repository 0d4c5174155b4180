import subprocess

import pytest

from nodelease.protocol.commands import MAX_STRING_BYTES
from nodelease.protocol.shell import create_shell_command


@pytest.mark.parametrize("repeat_count", [1, MAX_STRING_BYTES // 3])
def test_script_may_exceed_the_size_of_one_argument(repeat_count):
    text = '𝜇 "$*\n' * repeat_count
    script = f"words='a b'; printf '%s|' $# $words '{text}'; exit 3"
    process = subprocess.run(create_shell_command(script), capture_output=True, encoding="utf-8")
    assert (process.stdout, process.returncode) == (f"0|a|b|{text}|", 3)
