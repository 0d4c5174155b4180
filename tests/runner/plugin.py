"""The pytest hooks that select a suite and a seed, share out the cores and end leftover processes."""

import os
import random
import shutil
import signal
import tempfile

import pytest

from nodelease.local.processes import kill_process_trees
from tests.runner.cores import CorePlugin, list_slots
from tests.runner.strictness import SkipPlugin, require_strict_xfail
from tests.runner.suites import SUITES, select_suite

RUN_VARIABLE = "NODELEASE_TEST_RUN"  # The run's directory of locks. It marks every process of the run.


def pytest_addoption(parser):
    parser.addoption("--suite", choices=SUITES, help="default: quick, or all tests in the given paths")
    parser.addoption("--seed", type=int, default=0, help="of `random`, Hypothesis and the workers' hashes")


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers():
    return len(list_slots())


@pytest.hookimpl(tryfirst=True)  # Before the plugin of Hypothesis reads its option.
def pytest_configure(config):
    config.option.hypothesis_seed = str(seed := config.getoption("seed"))
    if config.getoption("suite") in ("ci", "release"):
        config.pluginmanager.register(SkipPlugin())
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(CorePlugin(os.environ[RUN_VARIABLE]))
        os.environ.pop("PYTHONHASHSEED", None)  # Tested processes must agree although their hashes differ.
        return
    if config.getoption("numprocesses", None) and config.getoption("suite") != "release":
        os.environ["PYTHONHASHSEED"] = str(seed)
    os.environ[RUN_VARIABLE] = directory = tempfile.mkdtemp(prefix="nodelease-tests-")
    config.add_cleanup(lambda: shutil.rmtree(directory))
    # A shell starts a background job with SIGINT ignored, which the tested commands would inherit.
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(tryfirst=True)  # Before `-m` deselects.
def pytest_collection_modifyitems(config, items):
    has_paths = config.args_source == pytest.Config.ArgsSource.ARGS
    select_suite(config, items, config.getoption("suite") or (None if has_paths else "quick"))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    require_strict_xfail(item)
    is_release = item.get_closest_marker("release")
    random.seed(None if is_release else f"{item.config.getoption('seed')} {item.path.name} {item.name}")


@pytest.hookimpl(trylast=True)
def pytest_sessionfinish(session, exitstatus):
    """Kill what is left after Ctrl-C or a crash: pytest-xdist ends its workers before their teardown."""
    if exitstatus != pytest.ExitCode.OK and not hasattr(session.config, "workerinput"):
        kill_process_trees([], f"{RUN_VARIABLE}={os.environ[RUN_VARIABLE]}")
