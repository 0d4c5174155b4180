"""The caller's `os.environ` and `sys.argv` as a call sees them."""

import importlib
import os
import sys
from os import environ

from nodelease import Executor

TIMEOUT_S = 120


def test_environ_is_the_workers_as_a_global_and_a_copy_as_an_argument(executor, monkeypatch):
    monkeypatch.setenv("SLURM_ARRAY_TASK_ID", "7")  # No call inherits it.
    assert executor.submit(lambda: environ is os.environ).result(TIMEOUT_S)
    future = executor.submit(lambda settings: settings.get("SLURM_ARRAY_TASK_ID"), os.environ)
    assert future.result(TIMEOUT_S) == "7"


def test_variable_that_an_import_sets_has_the_value_of_the_worker(executor, tmp_path, monkeypatch):
    (tmp_path / "scratch_settings.py").write_text(
        "import os\n"
        "os.environ['SCRATCH_OWNER'] = str(os.getpid())\n"
        "def get_pids():\n"
        "    return int(os.environ['SCRATCH_OWNER']), os.getpid()\n"
    )
    monkeypatch.setenv("SCRATCH_OWNER", "")  # The teardown then undoes the import's change.
    get_pids = importlib.import_module("scratch_settings").get_pids
    owner_pid, worker_pid = executor.submit(get_pids).result(TIMEOUT_S)
    assert owner_pid == worker_pid != os.getpid()


def test_later_change_of_the_caller_overrides_an_import(executor, tmp_path, monkeypatch):
    names = ("SCAN_CHANGED", "SCAN_DELETED", "SCAN_CONFIGURED", "SCAN_KEPT")
    (tmp_path / "scan_defaults.py").write_text(
        f"import os\nos.environ.update(dict.fromkeys({names}, 'draft'))\n"
        f"def get_values():\n    return list(map(os.getenv, {names}))\n"
    )
    (tmp_path / "scan_config.py").write_text("import os\nos.environ['SCAN_CONFIGURED'] = 'site'\n")
    for name in names:
        monkeypatch.setenv(name, "")  # The teardown then undoes the changes.
    get_values = importlib.import_module("scan_defaults").get_values
    importlib.import_module("scan_config")
    os.environ["SCAN_CHANGED"] = "final"
    del os.environ["SCAN_DELETED"]
    for _ in range(2):
        assert executor.submit(get_values).result(TIMEOUT_S) == ["final", None, "site", "draft"]


def test_thousands_of_file_names_need_no_payload_directory(executor, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["program.py", *(f"frame-{index:06}.tif" for index in range(2000))])
    with Executor("functions", payload_directory=tmp_path / "missing") as new_executor:
        assert new_executor.submit(lambda: len(sys.argv)).result(TIMEOUT_S) == 2001
