import os
import subprocess
import sys
from pathlib import Path

import parsl
import pytest
from parsl.executors.errors import InvalidResourceSpecification

from nodelease.integrations.parsl import NodeleaseExecutor, NodeleaseProvider, compute_retry_cost

SUITE_DIRECTORIES = ("test_python_apps", "test_bash_apps", "test_error_handling", "test_docs")
DESELECTED_MARKERS = {
    "cleannet": "needs the internet",
    "unix_filesystem_permissions_required": "expects a write to / to fail, which it does not as root",
    "issue_3620": "test_resource lets only Parsl's own executor classes reject a resource specification",
}


def create_executor_config():
    return parsl.Config(executors=[NodeleaseExecutor("peers")], retries=0)


def create_provider_config(slots=2):
    executor = parsl.HighThroughputExecutor(
        provider=NodeleaseProvider("peers", slots=slots, max_blocks=8 // slots),
        address="127.0.0.1",
        cores_per_worker=0.01,
        max_workers_per_node=slots,
        heartbeat_period=1,
        heartbeat_threshold=8,
    )
    return parsl.Config(executors=[executor], retries=0, retry_handler=compute_retry_cost, strategy="none")


@pytest.fixture(autouse=True)
def find_parsl_programs(monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


@pytest.mark.parametrize("function_name", ["create_executor_config", "create_provider_config"])
def test_bundled_suite(client, tmp_path, function_name):
    source = f"import runpy\nfresh_config = runpy.run_path({__file__!r})[{function_name!r}]\n"
    (tmp_path / "config.py").write_text(source)
    (tmp_path / "pytest.ini").touch()
    directories = [Path(parsl.__file__).with_name("tests") / name for name in SUITE_DIRECTORIES]
    selection = " and ".join(f"not {marker}" for marker in DESELECTED_MARKERS)
    options = ["-q", "-p", "no:cacheprovider", "--config", tmp_path / "config.py", "-k", selection]
    suite = subprocess.run(
        [sys.executable, "-m", "pytest", *directories, *options], capture_output=True, text=True
    )
    print(suite.stdout.splitlines()[-1:])
    assert suite.returncode == 0, suite.stdout[-6000:] + suite.stderr[-2000:]
    assert client.list_tasks("peers")


def test_reclaims_use_no_retry(reclaim_repeatedly):
    @parsl.python_app
    def square(value, parsl_resource_specification=None):
        import time

        time.sleep(0.5)
        return value**2

    @parsl.python_app
    def add(*values):
        return sum(values)

    with parsl.load(create_executor_config()), reclaim_repeatedly():
        squares = [square(value, parsl_resource_specification={"priority": 1}) for value in range(160)]
        assert add(*squares).result() == sum(value**2 for value in range(160))
        with pytest.raises(InvalidResourceSpecification, match="cores"):
            square(1, parsl_resource_specification={"cores": 1}).result()


def test_reclaimed_blocks_use_no_retry(reclaim_repeatedly):
    @parsl.python_app
    def square(value):
        import time

        time.sleep(0.5)
        return value**2

    with parsl.load(create_provider_config(slots=1)) as kernel, reclaim_repeatedly(delay_s=5):
        squares = [square(value) for value in range(240)]
        records = list(kernel.tasks.values())
        assert [future.result() for future in squares] == [value**2 for value in range(240)]
        assert any(record["fail_count"] for record in records)
