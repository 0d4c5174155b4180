"""The entry points load no module that their first job does not use."""

import subprocess
import sys

import pytest


def run_program(program):
    return subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True).stdout


def test_deferred_module_is_loaded_at_its_first_use_and_later_imports_get_the_real_one():
    program = """
import sys
from nodelease.deferred_imports import defer_imports
with defer_imports("colorsys", "wave", "keyword"):
    import colorsys, colorsys, wave
    from wave import Error
assert "colorsys" not in sys.modules and Error is sys.modules["wave"].Error is wave.Error
assert colorsys.rgb_to_hsv(0, 0, 0) == (0, 0, 0)
import keyword, lzma, msgspec, typing_extensions
assert all("__file__" in vars(module) for module in (keyword, lzma, typing_extensions))
assert msgspec.json.schema(int) == {"type": "integer"}
"""
    run_program(program)


@pytest.mark.parametrize(
    ("module_name", "arguments", "unused_names"),
    [
        (
            "nodelease",
            "urgent request --nodes 1 --deadline 1 --walltime 1 --config /absent -- true",
            {"subprocess", "tokenize", "typing_extensions", "lzma", "msgspec.inspect", "hashlib"},
        ),
        ("nodelease.launch", "", {"inspect", "shutil", "ssl", "tempfile", "tokenize", "typing_extensions"}),
    ],
)
def test_entry_point_loads_no_unused_module(module_name, arguments, unused_names):
    program = f"""
import runpy, sys
sys.argv[1:] = {arguments.split()}
try:
    runpy.run_module("{module_name}", run_name="__main__")
except (SystemExit, KeyError):  # It has no cluster or no agent.
    print(*sys.modules)
"""
    module_names = set(run_program(program).split())
    assert "msgspec" in module_names
    assert module_names & unused_names == set()
