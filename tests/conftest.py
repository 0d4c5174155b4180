"""Fixtures for tests that run a local cluster."""

import contextlib
import itertools

import pytest

from nodelease.client.config import CONFIG_VARIABLE
from tests.cluster.support import REPLICA_COUNT
from tests.hypothesis_settings import replace_local_constants

# A busy node uses about 12 pids, and kernel.pid_max may be 32768.
LARGE_CLUSTER_NODE_COUNT = 200


@pytest.fixture(autouse=True, scope="session")
def isolate_default_cluster(tmp_path_factory):
    """Keep every test away from the user's own clusters."""
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv(CONFIG_VARIABLE, raising=False)
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(autouse=True)
def isolate_hypothesis_constants(request):
    if request.node.get_closest_marker("hypothesis"):
        replace_local_constants(request.getfixturevalue("monkeypatch"))


@contextlib.contextmanager
def open_cluster_factory(node, directory):
    """Yield `start(node_count, slots, **options) -> LocalCluster`, and stop its clusters afterwards."""
    from nodelease.local.cluster import LocalCluster

    cluster_numbers = itertools.count(1)
    with contextlib.ExitStack() as stack:

        def start(node_count, slots, **options):
            if node_count > LARGE_CLUSTER_NODE_COUNT and not node.get_closest_marker("large_cluster"):
                pytest.fail(
                    f"{node_count=} exceeds {LARGE_CLUSTER_NODE_COUNT}; add pytest.mark.large_cluster"
                )
            state_directory = directory / f"cluster{next(cluster_numbers)}"
            return stack.enter_context(LocalCluster.create(state_directory, node_count, slots, **options))

        yield start


@pytest.fixture
def start_cluster(request, tmp_path):
    """Return `start_cluster(node_count, slots, **options) -> LocalCluster`. Teardown stops the clusters."""
    with open_cluster_factory(request.node, tmp_path) as start:
        yield start


@pytest.fixture(scope="module")
def start_module_cluster(request, tmp_path_factory):
    """Like `start_cluster`, for a cluster that the tests of a module share."""
    with open_cluster_factory(request.node, tmp_path_factory.mktemp("module")) as start:
        yield start


@pytest.fixture
def start_default_cluster(start_cluster, monkeypatch, tmp_path):
    """Start a cluster with `REPLICA_COUNT` as the clients' default; `tmp_path` is the working directory."""

    def start(node_count, slots, **options):
        cluster = start_cluster(node_count, slots, replicas=REPLICA_COUNT, **options)
        monkeypatch.setenv(CONFIG_VARIABLE, str(cluster.client_config_path))
        monkeypatch.chdir(tmp_path)
        return cluster

    return start
