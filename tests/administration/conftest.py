import pytest

from tests.cluster.conftest import patch_daemons
from tests.mock_api import mock_api

__all__ = ["mock_api", "patch_daemons"]


@pytest.fixture
def start_full_cluster(patch_daemons, start_cluster):
    """Start a cluster whose replicas each have an API process, a gateway and a heartbeat process."""
    patch_daemons(
        "import sys",
        "if 'nodelease.local.launcher' in sys.orig_argv:",
        "    from nodelease.scheduler.api import frontend_pool",
        "    frontend_pool.compute_process_count = lambda *_: 1",
    )
    options = {"replicas": 3, "gateway": {"process_count": 1}, "policy": {"urgent_headroom_nodes": 0}}
    return lambda node_count: start_cluster(node_count, 1, **options)
