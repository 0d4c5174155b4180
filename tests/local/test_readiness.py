"""When a new local cluster is ready."""

from nodelease import Client
from tests.cluster.conftest import patch_daemons

__all__ = ["patch_daemons"]

# A node registers at once, and each of its reports reaches the leader two seconds late.
REPORT_PATCH = """import sys
if "nodelease.local.launcher" in sys.orig_argv:
    import asyncio
    from nodelease.transport.leader_link import LeaderLink
    def send_late(self, message, *arguments, send=LeaderLink.send, **options):
        delay_s = 2 * (type(message).__name__ == "NodeReport" and message.epoch > 0)
        asyncio.get_running_loop().call_later(delay_s, lambda: send(self, message, *arguments, **options))
    LeaderLink.send = send_late
"""


def test_nodes_of_a_new_cluster_are_free(patch_daemons, start_cluster):
    patch_daemons(REPORT_PATCH)
    with Client(start_cluster(1, 1, replicas=1).client_config_path) as client:
        assert client.get_status().node_counts == {"free": 1}
