"""An idle worker is dead before another process gets its GPUs or its memory."""

import fcntl
import os
import sys
import time
from pathlib import Path

import pytest

from nodelease import Client, Executor, TaskSpec
from nodelease.client.config import CONFIG_VARIABLE
from tests.gpu_pilot import MEMORY_MB, TIMEOUT_S, open_gpu_pilot


@pytest.fixture(scope="module")
def config_path(start_module_cluster):
    with open_gpu_pilot(start_module_cluster, "gpu", slots=4) as config_path:
        yield config_path


@pytest.fixture
def lock_resource(config_path, tmp_path, monkeypatch):
    """Return a call that models an allocation by a lock, which its process holds until it exits."""

    def lock_resource(name, worker_count=1):
        name = name or os.environ["CUDA_VISIBLE_DEVICES"]
        fcntl.flock(os.open(name, os.O_CREAT | os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        sys.memory = b"x" * 2**27  # The kernel frees it before the lock, which delays the release.
        Path(f"started-{os.getpid()}").touch()
        while len(list(Path().glob("started-*"))) < worker_count:
            time.sleep(0.01)

    monkeypatch.setenv(CONFIG_VARIABLE, str(config_path))
    monkeypatch.chdir(tmp_path)
    return lock_resource


def count_locked_files(names, **resources):
    """Return the number of `names` that a task with `resources` finds locked."""
    script = 'for name; do flock --nonblock "$name" true || echo "$name"; done'
    with Client() as client:
        spec = TaskSpec(command=("sh", "-c", script, "sh", *names), **resources)
        ((task_id, _),) = client.submit_tasks("gpu", [spec]).id_ranges
        assert client.wait_for_tasks("gpu", [task_id], timeout_s=TIMEOUT_S).counts["succeeded"] == 1
        return len(client.read_task_logs("gpu", task_id).split())


def test_task_gets_gpus_without_idle_workers(lock_resource):
    with Executor("gpu", gpus=1) as executor:
        list(executor.map(lock_resource, ["", ""], [2, 2], timeout=TIMEOUT_S))
    assert count_locked_files(["2", "3"], gpus=2) == 0


def test_worker_gets_its_gpu_without_an_idle_worker(lock_resource):
    """The worker without a GPU is the least recently used one."""
    with Executor("gpu") as executor:
        executor.submit(os.getpid).result(TIMEOUT_S)
        futures = [
            executor.submit_with_options({"gpus": gpus}, lock_resource, "ab"[gpus], 2) for gpus in (0, 1)
        ]
        assert [future.result(TIMEOUT_S) for future in futures] == [None, None]
        executor.submit_with_options({"gpus": 1}, os.getpid).result(TIMEOUT_S)
    with Executor("gpu", gpus=1) as executor:
        executor.submit(lock_resource, "b").result(TIMEOUT_S)


@pytest.mark.parametrize("memory_mb", [0, MEMORY_MB // 2])
def test_task_gets_memory_without_idle_workers(lock_resource, memory_mb):
    with Executor("gpu", memory_mb=memory_mb) as executor:
        list(executor.map(lock_resource, "ab", [2, 2], timeout=TIMEOUT_S))
    assert count_locked_files("ab", memory_mb=MEMORY_MB) == 0


def test_task_replaces_only_the_idle_workers_whose_resources_it_takes(lock_resource):
    assert count_locked_files([], slots=4) == 0  # No worker of an earlier test remains.
    with Executor("gpu", memory_mb=512) as executor:
        list(executor.map(lock_resource, "abc", [3] * 3, timeout=TIMEOUT_S))
    assert count_locked_files("abc", memory_mb=512) == 2


def test_warm_workers_yield_only_their_gpus_and_reserved_memory(lock_resource):
    assert count_locked_files([], slots=4) == 0
    with Executor("gpu", memory_mb=512, preempt=True) as executor:
        list(executor.map(lock_resource, "abc", [3] * 3, timeout=TIMEOUT_S))
    assert count_locked_files("abc", slots=4, memory_mb=512) == 3
    assert count_locked_files("abc", memory_mb=1500) == 1
    with Executor("gpu", gpus=1, preempt=True) as executor:
        executor.submit(lock_resource, "").result(TIMEOUT_S)
    assert count_locked_files(["2"], slots=4) == 1
    assert count_locked_files(["2"], gpus=2, memory_mb=MEMORY_MB) == 0
