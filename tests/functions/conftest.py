import pytest

from nodelease import Client, Executor

TIMEOUT_S = 120


@pytest.fixture
def executor(start_default_cluster, tmp_path, monkeypatch):
    start_default_cluster(1, 1)
    with Client() as client:
        client.start_pilot("functions", 1)
        client.wait_for_pilot("functions", node_count=1, timeout_s=TIMEOUT_S)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    with Executor("functions") as executor:
        yield executor
