"""The runner's plugin, in a pytest of its own on generated test files."""

import json
import os
import random
import subprocess
import sys
from itertools import combinations

import pytest

from tests.documentation import ROOT
from tests.runner.suites import NESTED_OPTIONS

CONFIGURATION = """
[pytest]
addopts = -p tests.runner.plugin -p no:cacheprovider --no-loadscope-reorder
xfail_strict = true
markers =
    cores
    optional_kernel_feature
    release
    slow
    timeout
"""
# The verdict is the same on every host, because the workers see 8 cores that the kernel does not know.
SIMULATED_CORES = """
import os
cores = set(range(8))
os.sched_getaffinity = lambda pid: cores
os.sched_setaffinity = lambda pid, new_cores: globals().update(cores=new_cores)
"""
RECORDING_MODULE = """
import json, os, time
from pathlib import Path
import pytest

def record_cores(name, wait):
    start_time_s = time.monotonic()
    wait()
    record = [start_time_s, time.monotonic(), sorted(os.sched_getaffinity(0)), os.getpid()]
    Path(f"{name}.json").write_text(json.dumps(record))
"""


@pytest.fixture
def run_pytest(tmp_path):
    """Return `run(source, *arguments) -> (exit_code, output)`."""
    (tmp_path / "pytest.ini").write_text(CONFIGURATION)
    (tmp_path / "conftest.py").write_text(SIMULATED_CORES)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("PYTEST_")}
    environment |= {"PYTHONPATH": str(ROOT), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}

    def run(source, *arguments):
        (tmp_path / "test_generated.py").write_text(source)
        argv = [sys.executable, "-m", "pytest", "-p", "xdist", "-rA", *arguments]
        process = subprocess.run(argv, cwd=tmp_path, env=environment, capture_output=True, text=True)
        return process.returncode, process.stdout + process.stderr

    return run


def read_records(directory):
    return [json.loads(path.read_text()) for path in sorted(directory.glob("*.json"))]


@pytest.mark.slow
def test_concurrent_tests_share_no_core(run_pytest, tmp_path):
    """Each test ends only once a second one has started, and the cores suffice for two of three workers."""
    source = """
@pytest.mark.cores(3)
@pytest.mark.parametrize("index", range(6))
def test_record(index):
    def wait_for_second_test():
        Path(f"{index}.started").touch()
        deadline_s = time.monotonic() + 60
        while len(list(Path().glob("*.started"))) < 2:
            assert time.monotonic() < deadline_s, "no second test has started"
            time.sleep(0.01)
        time.sleep(0.2)

    record_cores(index, wait_for_second_test)
"""
    exit_code, output = run_pytest(RECORDING_MODULE + source, "-n3", "--dist=loadgroup")
    assert exit_code == 0, output
    records = read_records(tmp_path)
    assert [len(cores) for _, _, cores, _ in records] == [3] * 6
    shared_cores = [
        set(first[2]) & set(second[2])
        for first, second in combinations(records, 2)
        if first[0] < second[1] and second[0] < first[1]
    ]
    assert shared_cores and not any(shared_cores)


@pytest.mark.slow
def test_module_with_a_shared_fixture_stays_on_one_worker_and_its_cores(run_pytest, tmp_path):
    source = """
@pytest.fixture(scope="module")
def cluster():
    pass

@pytest.mark.parametrize("index", [*range(5), pytest.param(5, marks=pytest.mark.cores(2))])
def test_record(cluster, index):
    record_cores(index, lambda: None)
"""
    exit_code, output = run_pytest(RECORDING_MODULE + source, "-n2", "--dist=loadgroup")
    assert exit_code == 0, output
    [(cores, _)] = {(tuple(cores), pid) for _, _, cores, pid in read_records(tmp_path)}
    assert len(cores) == 2


SKIPS = """
import pytest
pytestmark = [{marks}]

def test_call(): pytest.skip()

@pytest.mark.skipif(True, reason="")
def test_setup(): pass

@pytest.mark.optional_kernel_feature
def test_optional(): pytest.skip()
"""


@pytest.mark.parametrize(
    ("suite", "marks", "expected_summary"),
    [
        ("quick", "", " 3 skipped in "),
        ("ci", "", " 1 failed, 1 skipped, 1 error in "),
        ("release", "pytest.mark.release", " 1 failed, 1 skipped, 1 error in "),
    ],
)
def test_skip_fails_outside_the_quick_suite(run_pytest, suite, marks, expected_summary):
    exit_code, output = run_pytest(SKIPS.format(marks=marks), "--suite", suite)
    assert expected_summary in output
    assert exit_code == (suite != "quick")


def test_skipped_module_fails_ci(run_pytest):
    exit_code, output = run_pytest("import pytest\npytest.importorskip('absent_module')", "--suite", "ci")
    assert exit_code == pytest.ExitCode.INTERRUPTED and "this suite permits no skip" in output


def test_only_a_strict_xfail_with_its_exception_is_accepted(run_pytest):
    source = """
import pytest

@pytest.mark.xfail(raises=AssertionError)
def test_accepted(): assert False

@pytest.mark.xfail(strict=True)
def test_without_raises(): assert False

@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_not_strict(): assert False

@pytest.mark.xfail(raises=AssertionError)
def test_other_exception(): raise KeyError

@pytest.mark.xfail(raises=AssertionError)
def test_passing(): pass
"""
    exit_code, output = run_pytest(source, "--suite", "ci")
    assert exit_code == 1 and " 2 failed, 1 xfailed, 2 errors in " in output, output
    assert "XFAIL test_generated.py::test_accepted" in output


def test_each_test_is_in_exactly_one_of_ci_and_release(run_pytest):
    source = """
import pytest

def test_quick(): pass

@pytest.mark.slow
def test_slow(): pass

@pytest.mark.slow
@pytest.mark.release
def test_release(): pass
"""

    def list_passed_tests(suite):
        lines = run_pytest(source, "--suite", suite)[1].splitlines()
        return [line.rpartition("::test_")[2] for line in lines if line.startswith("PASSED")]

    suites = [list_passed_tests(suite) for suite in ("quick", "ci", "release")]
    assert suites == [["quick"], ["quick", "slow"], ["release"]]


@pytest.mark.slow
def test_random_values_depend_only_on_the_seed(run_pytest, tmp_path):
    source = """
import json, os, random
from pathlib import Path
from hypothesis import given, strategies
from tests.hypothesis_settings import UNTIMED_SETTINGS

def test_record():
    examples = []
    UNTIMED_SETTINGS(given(strategies.integers())(lambda value: examples.append(value)))()
    Path("values.json").write_text(json.dumps([examples, random.random(), hash("text")]))
    assert "PYTHONHASHSEED" not in os.environ
"""

    def record_values(*options):
        exit_code, output = run_pytest(source, "-n1", "-p", "_hypothesis_pytestplugin", *options)
        assert exit_code == 0, output
        return read_records(tmp_path)[0]

    values = record_values()
    assert record_values() == values
    assert all(first != second for first, second in zip(values, record_values("--seed=1"), strict=True))


@pytest.mark.release
@pytest.mark.timeout(1800)
def test_property_tests_pass_with_a_fresh_seed():
    argv = [sys.executable, "-m", "pytest", "--suite=ci", "-n1", "-m", "hypothesis", *NESTED_OPTIONS]
    subprocess.run([*argv, f"--seed={random.randrange(2**32)}"], cwd=ROOT, check=True)
