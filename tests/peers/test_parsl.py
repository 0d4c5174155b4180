import contextlib
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import parsl
import psutil
import pytest
from parsl.app.errors import BashExitFailure
from parsl.executors.errors import BadStateException, InvalidResourceSpecification
from parsl.executors.high_throughput.errors import ManagerLost, WorkerLost

from nodelease import InvalidInputError, NotFoundError
from nodelease.integrations.parsl import NodeleaseExecutor, NodeleaseProvider
from nodelease.integrations.parsl_accelerators import create_script
from nodelease.verify.waiting import wait_until
from tests.gpu_pilot import open_gpu_pilot

SUITE_DIRECTORIES = ("test_python_apps", "test_bash_apps", "test_error_handling", "test_docs")
DESELECTED_MARKERS = {
    "cleannet": "needs the internet",
    "unix_filesystem_permissions_required": "expects a write to / to fail, which it does not as root",
    "issue_3620": "test_resource lets only Parsl's own executor classes reject a resource specification",
}


def create_executor_config():
    """PYTEST_CURRENT_TEST is not exported, because each of its values would start new workers."""
    return parsl.Config(executors=[NodeleaseExecutor("peers", export=["PATH"])], retries=0)


def create_provider_config(launch_cmd=None, strategy="none", heartbeat_threshold_s=120, **options):
    executor = parsl.HighThroughputExecutor(
        provider=NodeleaseProvider("peers", **options),
        address="127.0.0.1",
        launch_cmd=launch_cmd,
        heartbeat_period=1,
        heartbeat_threshold=heartbeat_threshold_s,
    )
    return parsl.Config(executors=[executor], retries=0, strategy=strategy, strategy_period=0.5)


@pytest.fixture(autouse=True)
def find_parsl_programs(monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("function_name", ["create_executor_config", "create_provider_config"])
def test_bundled_suite(client, tmp_path, function_name):
    source = f"import runpy\nfresh_config = runpy.run_path({__file__!r})[{function_name!r}]\n"
    (tmp_path / "config.py").write_text(source)
    (tmp_path / "pytest.ini").touch()
    directories = [Path(parsl.__file__).with_name("tests") / name for name in SUITE_DIRECTORIES]
    selection = " and ".join(f"not {marker}" for marker in DESELECTED_MARKERS)
    options = ["-q", "-p", "no:cacheprovider", "--config", tmp_path / "config.py", "-k", selection]
    options += ["-p", Path(shutil.copy(Path(__file__).with_name("parsl_timeouts.py"), tmp_path)).stem]
    suite = subprocess.run(
        [sys.executable, "-m", "pytest", *directories, *options], capture_output=True, text=True
    )
    print(suite.stdout.splitlines()[-1:])
    assert suite.returncode == 0, suite.stdout[-6000:] + suite.stderr[-2000:]
    assert client.list_tasks("peers")


@parsl.python_app
def square(value, step_command=("true",), parsl_resource_specification=None):
    import subprocess

    subprocess.run(step_command, check=True, stdout=subprocess.DEVNULL)
    return value**2


@parsl.python_app
def add(*values):
    return sum(values)


def test_reclaims_use_no_retry(client, reclaimer):
    command = reclaimer.create_step_command(is_task=True)
    with parsl.load(create_executor_config()), reclaimer.reclaim_repeatedly():
        squares = [square(n, command, parsl_resource_specification={"priority": 1}) for n in range(160)]
        assert add(*squares).result() == sum(value**2 for value in range(160))
        with pytest.raises(InvalidResourceSpecification, match="cores"):
            square(1, parsl_resource_specification={"cores": 1}).result()


def test_app_that_raises_is_a_failed_task_with_its_name_and_uses_retries(client, tmp_path):
    @parsl.python_app
    def raise_error():
        raise KeyError("scan") from OSError("disk")

    @parsl.bash_app
    def fail_once(parsl_resource_specification=None):
        return f"test -e {tmp_path}/tried || {{ touch {tmp_path}/tried; exit 3; }}"

    with parsl.load(create_executor_config()):
        error = raise_error().exception()
        assert (type(error), type(error.__cause__)) == (KeyError, OSError)
        assert fail_once(parsl_resource_specification={"retries": 1}).result() == 0
    tasks = [(task.name, task.state, task.attempt_count) for task in client.list_tasks("peers")]
    assert tasks == [("raise_error", "failed", 1), ("fail_once", "succeeded", 2)]
    assert b"KeyError: 'scan'" in client.read_task_logs("peers", 1, stream="stderr")


@pytest.mark.timeout(900)
def test_reclaimed_managers_use_no_retry(client, reclaimer):
    command = reclaimer.create_step_command(is_task=False)
    with parsl.load(create_provider_config(heartbeat_threshold_s=8)), reclaimer.reclaim_repeatedly():
        squares = [square(value, command) for value in range(160)]
        assert add(*squares).result() == sum(value**2 for value in range(160))
        assert sum(future.task_record["fail_count"] for future in squares) >= 8


def test_module_directory_of_provider_may_have_a_colon(client, tmp_path, monkeypatch):
    @parsl.python_app
    def get_gain():
        import scan_settings

        return scan_settings.GAIN

    for name, gain in (("plain", 2), ("it's 14:30", 3)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "scan_settings.py").write_text(f"GAIN = {gain}")
        monkeypatch.syspath_prepend(tmp_path / name)
    with parsl.load(create_provider_config(max_blocks=1)):
        assert get_gain().result() == 3


def test_crashed_manager_uses_a_retry(client):
    @parsl.python_app
    def kill_manager():
        import os

        os.killpg(0, 9)

    with (
        parsl.load(create_provider_config(max_blocks=1, heartbeat_threshold_s=8)),
        pytest.raises(ManagerLost),
    ):
        kill_manager().result()


def test_manager_that_cannot_start_fails_the_apps(client):
    with (
        parsl.load(create_provider_config("no-such-program --block_id={{block_id}}")),
        pytest.raises(BadStateException, match="no-such-program"),
    ):
        square(1).result()


def test_managers_follow_the_backlog(client, tmp_path):
    command = ("sh", "-c", f"until test -e {tmp_path}/finish; do sleep 0.1; done")
    with parsl.load(create_provider_config(strategy="simple", slots=2, init_blocks=0, max_blocks=3)):
        assert square(2).result() == 4
        (executor,) = [
            e for e in parsl.dfk().executors.values() if isinstance(e, parsl.HighThroughputExecutor)
        ]
        assert [manager["worker_count"] for manager in executor.connected_managers()] == [2]
        assert len(client.list_tasks("peers")) == 1
        squares = [square(value, command) for value in range(40)]
        wait_until(lambda: len(client.list_tasks("peers", state="running")) == 3, 120, "three managers")
        (tmp_path / "finish").touch()
        assert add(*squares).result() == sum(value**2 for value in range(40))
        assert len(client.list_tasks("peers")) == 3


@parsl.bash_app
def run_script(script, stdout=None, stderr=None, outputs=()):
    return script


def reclaim_all_nodes(client):
    client.request_urgent(["true"], nodes=4, deadline_s=30, walltime_s=5, grace_s=0)


INTERRUPTED_SCRIPT = "echo first; test $NODELEASE_ATTEMPT != 1 || sleep 1000; echo last"


def test_stdout_has_the_rows_of_other_apps_and_none_of_a_killed_attempt(client):
    Path("rows").write_text("former\n")
    with parsl.load(create_executor_config()):
        script = "echo first; test -e started || { touch started; sleep 1000; }; echo last >&2"
        future = run_script(script, stdout="rows", stderr="./rows")
        wait_until(Path("started").exists, 120, "the first attempt")
        with pytest.raises(BashExitFailure):
            run_script("echo other; false", stdout="./rows").result()
        reclaim_all_nodes(client)
        assert future.result() == 0
        rows = Path("rows").read_text().splitlines()
    # Parsl writes the command to `stderr` in three lines.
    assert rows[:2] + rows[5:] == ["former", "other", "first", "last"]
    assert not list(Path().glob(".nodelease-call-*"))


def test_stdout_exists_for_its_command_and_for_outputs(client):
    with parsl.load(create_executor_config()):
        future = run_script("cd scan && echo row", stdout="scan/rows", outputs=[parsl.File("scan/rows")])
        assert future.result() == 0
    assert Path("scan/rows").read_text() == "row\n"


def test_command_that_names_its_stdout_reads_its_own_rows_and_is_not_repeated(client):
    Path("rows").write_text("former\n")
    with parsl.load(create_executor_config()):
        script = "echo first; tail -1 rows > tail; test -e started || { touch started; sleep 1000; }"
        future = run_script(script, stdout="rows")
        wait_until(Path("started").exists, 120, "the first attempt")
        assert Path("tail").read_text() == "first\n"
        reclaim_all_nodes(client)
        with pytest.raises(RuntimeError, match="rows of a killed attempt"):
            future.result()
    assert Path("rows").read_text() == "former\nfirst\n"


def test_only_a_path_that_may_be_the_stdout_makes_the_command_write_to_it(client):
    Path("results").mkdir()
    Path("alias").symlink_to("logs")
    expected_texts = {
        **dict.fromkeys((">results/rows", "--output=/absent/results/rows"), ""),
        **dict.fromkeys(("logs/rows", "./rows", "alias/rows", '"$PWD"/rows'), "own\n"),
    }
    with parsl.load(create_executor_config()):
        for word, expected_text in expected_texts.items():
            assert run_script(f"true {word}; echo own; cat logs/row? >seen", stdout="logs/rows").result() == 0
            assert (Path("seen").read_text(), Path("logs/rows").read_text()) == (expected_text, "own\n"), word
            Path("logs/rows").write_text("")


def test_stdout_of_mode_w_has_no_rows_of_a_killed_attempt(client):
    Path("rows").touch()
    with parsl.load(create_executor_config()):
        future = run_script(INTERRUPTED_SCRIPT, stdout=("rows", "w"))
        wait_until(Path("rows").read_text, 120, "the first attempt")
        reclaim_all_nodes(client)
        assert future.result() == 0
    assert Path("rows").read_text().split() == ["first", "last"]


WAITING_WORKFLOW = """
import parsl, signal, sys
from nodelease.integrations.parsl import NodeleaseExecutor

signal.signal(signal.SIGINT, signal.default_int_handler)
parsl.load(parsl.Config(executors=[NodeleaseExecutor("peers", lease_s=sys.argv[1])]))
wait = parsl.bash_app(lambda: "sleep 1000")
[wait() for _ in range(20)][0].result()
"""


@contextlib.contextmanager
def run_waiting_workflow(client, lease_s):
    task_count = len(client.list_tasks("peers")) + 20
    with subprocess.Popen([sys.executable, "-c", WAITING_WORKFLOW, lease_s]) as workflow:
        try:
            wait_until(lambda: len(client.list_tasks("peers")) == task_count, 120, "the submission")
            yield workflow
        finally:
            workflow.kill()


@pytest.mark.parametrize(("signal_number", "lease_s"), [(signal.SIGINT, "1h"), (signal.SIGKILL, "5s")])
def test_end_of_the_workflow_cancels_only_its_apps(client, signal_number, lease_s):
    client.submit_tasks("peers", [["sleep", "1000"]])
    with run_waiting_workflow(client, lease_s) as workflow:
        for process in psutil.Process(workflow.pid).children():
            process.kill()
        workflow.send_signal(signal_number)
        wait_until(lambda: len(client.list_tasks("peers", state="cancelled")) == 20, 60, "the cancellation")
    assert client.get_task("peers", 1).state != "cancelled"


def test_next_run_starts_after_the_apps_of_a_killed_one_have_ended(client, monkeypatch):
    with run_waiting_workflow(client, "5s") as workflow:
        for process in psutil.Process(workflow.pid).children():
            process.kill()
    monkeypatch.setattr(socket, "gethostname", lambda: "other")
    with parsl.load(create_executor_config()):
        assert len(client.list_tasks("peers", state="cancelled")) == 20


def test_live_workflow_keeps_its_apps_and_admits_another(client):
    with run_waiting_workflow(client, "1h"), parsl.load(create_executor_config()):
        assert not client.list_tasks("peers", state="cancelled")


@pytest.mark.parametrize(
    ("names", "devices", "expected"),
    [
        (["0", "1", "2"], "5,3", ["5", "3"]),
        (["0", "0", "1"], "2,3", ["2", "3"]),
        (["0,1", "2,3"], "4,5,6", ["4,5"]),
        (["0.0", "0.1"], "2", ["2.0", "2.1"]),
        (["GPU-b", "GPU-c", "0"], "GPU-a,GPU-b", ["GPU-b", "GPU-a"]),
        (["4", "4"], None, ["4", "4"]),
    ],
)
def test_accelerators_are_indexes_of_the_gpus_of_the_manager(names, devices, expected):
    environment = {"CUDA_VISIBLE_DEVICES": devices} if devices else {}
    assert create_script(names, environment).partition(";")[0].split()[2:] == expected


def test_worker_on_amd_uses_the_only_device_that_rocr_shows_it():
    script = create_script(["0", "1"], {"ROCR_VISIBLE_DEVICES": "2,3"})
    assert script == "set -- 2 3; export HIP_VISIBLE_DEVICES=0"


def test_manager_without_gpus_does_not_fall_back_to_the_cpu():
    with pytest.raises(InvalidInputError, match="pass gpus"):
        create_script(["0"], {"CUDA_VISIBLE_DEVICES": ""})


@pytest.mark.parametrize(
    ("options", "expected"),
    [({}, {"2", "3"}), ({"slots": 2, "gpus": 1}, {"2"}), ({"slots": 2, "gpus": 2, "memory_mb": 1024}, {"2"})],
)
def test_workers_get_only_the_resources_of_their_manager(
    start_cluster, tmp_path, monkeypatch, options, expected
):
    @parsl.python_app
    def get_devices(app_count):
        import os
        import pathlib
        import time

        pathlib.Path(f"started-{os.getpid()}").touch()
        while len(list(pathlib.Path().glob("started-*"))) < app_count:
            time.sleep(0.05)
        return os.environ["CUDA_VISIBLE_DEVICES"]

    monkeypatch.chdir(tmp_path)
    with open_gpu_pilot(start_cluster, "peers", slots=2) as config_path:
        provider = NodeleaseProvider("peers", config_path, max_blocks=1, **options)
        executor = parsl.HighThroughputExecutor(
            provider=provider,
            address="127.0.0.1",
            available_accelerators=2,
            mem_per_worker=1 if "memory_mb" in options else None,
        )
        with parsl.load(parsl.Config(executors=[executor])):
            futures = [get_devices(len(expected)) for _ in expected]
            assert {future.result(120) for future in futures} == expected
            assert [manager["worker_count"] for manager in executor.connected_managers()] == [len(expected)]


@pytest.mark.parametrize(
    ("error", "reclaim_seen_at_s", "expected_cost"),
    [
        (ManagerLost(b"7", "host"), -math.inf, 0),
        (WorkerLost(0, "host"), math.inf, 0),
        (WorkerLost(0, "host"), -math.inf, 1),
    ],
    ids=["purged_manager", "worker_during_a_reclaim", "worker_without_a_reclaim"],
)
def test_retry_cost_of_a_loss(error, reclaim_seen_at_s, expected_cost):
    provider = Mock(_reclaim_seen_at_s=reclaim_seen_at_s)
    provider._client.get_task.side_effect = NotFoundError("the task is purged")
    assert NodeleaseProvider._compute_retry_cost(provider, None, error, None) == expected_cost
