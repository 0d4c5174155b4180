import pytest

from nodelease import Client, Executor
from nodelease.client.config import CONFIG_VARIABLE

TIMEOUT_S = 120


@pytest.fixture(scope="module")
def shared_config_path(start_module_cluster):
    """The pilot "functions" has the cluster's only slot."""
    config_path = start_module_cluster(1, 1, replicas=1).client_config_path
    with Client(config_path) as client:
        client.start_pilot("functions", 1)
        client.wait_for_pilot("functions", node_count=1, timeout_s=TIMEOUT_S)
    return config_path


@pytest.fixture
def executor(shared_config_path, tmp_path, monkeypatch):
    """An executor with workers of its own, on the pilot that the tests of a module share."""
    monkeypatch.setenv(CONFIG_VARIABLE, str(shared_config_path))
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    for name in ("PYTHONHASHSEED", "PYTHONUNBUFFERED"):
        monkeypatch.delenv(name, raising=False)
    executor = Executor("functions")
    yield executor
    executor.shutdown(cancel_futures=True)
