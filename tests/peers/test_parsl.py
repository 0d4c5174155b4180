import subprocess
import sys
from pathlib import Path

import parsl
import pytest
from parsl.executors.errors import InvalidResourceSpecification

from nodelease.integrations.parsl import NodeleaseExecutor

SUITE_DIRECTORIES = ("test_python_apps", "test_bash_apps", "test_error_handling", "test_docs")
DESELECTED_MARKERS = {
    "cleannet": "needs the internet",
    "unix_filesystem_permissions_required": "expects a write to / to fail, which it does not as root",
    "issue_3620": "test_resource lets only Parsl's own executor classes reject a resource specification",
}
CONFIG_SOURCE = """
from parsl.config import Config
from nodelease.integrations.parsl import NodeleaseExecutor

def fresh_config():
    return Config(executors=[NodeleaseExecutor("peers")])
"""


def test_bundled_suite(client, tmp_path):
    (tmp_path / "config.py").write_text(CONFIG_SOURCE)
    (tmp_path / "pytest.ini").touch()
    directories = [Path(parsl.__file__).with_name("tests") / name for name in SUITE_DIRECTORIES]
    selection = " and ".join(f"not {marker}" for marker in DESELECTED_MARKERS)
    options = ["-q", "-p", "no:cacheprovider", "--config", tmp_path / "config.py", "-k", selection]
    suite = subprocess.run(
        [sys.executable, "-m", "pytest", *directories, *options], capture_output=True, text=True
    )
    print(suite.stdout.splitlines()[-1:])
    assert suite.returncode == 0, suite.stdout[-6000:] + suite.stderr[-2000:]
    assert client.get_task_summary("peers").counts["succeeded"] > 100


def test_reclaims_use_no_retry(reclaim_repeatedly):
    @parsl.python_app
    def square(value, parsl_resource_specification=None):
        import time

        time.sleep(0.5)
        return value**2

    @parsl.python_app
    def add(*values):
        return sum(values)

    with parsl.load(parsl.Config(executors=[NodeleaseExecutor("peers")], retries=0)), reclaim_repeatedly():
        squares = [square(value, parsl_resource_specification={"priority": 1}) for value in range(160)]
        assert add(*squares).result() == sum(value**2 for value in range(160))
        with pytest.raises(InvalidResourceSpecification, match="cores"):
            square(1, parsl_resource_specification={"cores": 1}).result()
