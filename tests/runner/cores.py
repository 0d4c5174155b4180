"""Gives each test cores that no concurrent test has, and orders the queue so that they stay busy."""

import contextlib
import fcntl
import os
import time
from pathlib import Path

import pytest

CLUSTER_FIXTURES = {"start_cluster", "start_module_cluster", "run_local"}
CLUSTER_CORE_COUNT = 2
# Most tests wait more than they compute, so on a smaller machine two tests share each core.
MIN_UNSHARED_CORE_COUNT = 8
POLL_INTERVAL_S = 0.02


def list_slots():
    """Return the core of each slot. A test takes one slot for each core that it declares."""
    cores = sorted(os.sched_getaffinity(0))
    return cores if len(cores) >= MIN_UNSHARED_CORE_COUNT else 2 * cores


def get_core_count(item, slot_count):
    if item.get_closest_marker("large_cluster"):
        return slot_count
    if mark := item.get_closest_marker("cores"):
        return min(mark.args[0], slot_count)
    return CLUSTER_CORE_COUNT if CLUSTER_FIXTURES & set(item.fixturenames) else 1


def get_group(item):
    """Return the name of the tests that run in a row on the same cores, because they share a fixture."""
    definitions = item._fixtureinfo.name2fixturedefs.values()
    if any(definition[-1].scope == "module" for definition in definitions):
        return item.nodeid.partition("::")[0]
    return item.nodeid


def set_affinity(cores):
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


class CorePool:
    """The slots of all workers of one run. A slot is a file lock, so a worker that crashes frees it."""

    def __init__(self, directory, slots):
        self._directory = Path(directory)
        self._slots = slots

    @contextlib.contextmanager
    def lock_cores(self, count):
        """Yield the cores of `count` slots. Only one caller collects slots at a time, so none starves."""
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(self._open_lock(index)) for index in range(len(self._slots))]
            indices = set()
            with self._open_lock("queue") as queue_file:
                fcntl.lockf(queue_file, fcntl.LOCK_EX)
                while True:
                    for index, file in enumerate(files):
                        with contextlib.suppress(BlockingIOError):
                            if len(indices) < count:
                                # Unlike `flock`, a forked child does not inherit this lock.
                                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                                indices.add(index)
                    if len(indices) == count:
                        break
                    time.sleep(POLL_INTERVAL_S)
            yield {self._slots[index] for index in indices}

    def _open_lock(self, name):
        return (self._directory / str(name)).open("w")


class CorePlugin:
    """The plugin of a pytest-xdist worker."""

    def __init__(self, directory):
        self._slots = list_slots()
        self._pool = CorePool(directory, self._slots)
        self._core_counts = {}  # By group.
        self._locks = contextlib.ExitStack()
        self._cores = None

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        """Start the widest and longest tests first, but those of the whole machine when the rest is done."""
        groups = {}
        for item in items:
            groups.setdefault(get_group(item), []).append(item)
        for name, group in groups.items():
            self._core_counts[name] = max(get_core_count(item, len(self._slots)) for item in group)
            if len(group) > 1:
                for item in group:
                    item.add_marker(pytest.mark.xdist_group(name))

        def get_sort_key(name):
            group = groups[name]
            is_large = any(item.get_closest_marker("large_cluster") for item in group)
            is_long = any(item.get_closest_marker(mark) for item in group for mark in ("slow", "release"))
            return is_large, len(group) == 1, -self._core_counts[name], not is_long

        items[:] = [item for name in sorted(groups, key=get_sort_key) for item in groups[name]]

    @pytest.hookimpl(wrapper=True, tryfirst=True)  # The wait for cores is no part of the test's timeout.
    def pytest_runtest_protocol(self, item, nextitem):
        group = get_group(item)
        if self._cores is None:
            self._cores = self._locks.enter_context(self._pool.lock_cores(self._core_counts[group]))
        item.user_properties.append(("cores", sorted(self._cores)))
        set_affinity(self._cores)
        try:
            return (yield)
        finally:
            if nextitem is None or get_group(nextitem) != group:
                self._locks.close()
                self._cores = None
