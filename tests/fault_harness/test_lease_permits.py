"""A node that is cut off from every head machine, but still reaches the shared file system."""

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.fault_harness.faults import create_fault

TIMEOUT_S = 90
TIMEOUTS = {"node_lease_s": 9, "heartbeat_interval_s": 1, "node_timeout_s": 6, "lease_margin_s": 4}
# The first attempt holds the lock until it is killed. A second one beside it fails.
SCRIPT = 'exec 9>lock; flock -n 9 || exit 1; test "$NODELEASE_ATTEMPT" != 1 || { touch started; sleep 900; }'


@pytest.mark.slow
def test_task_runs_again_only_after_its_node_has_lost_the_permit(start_routed_cluster, tmp_path):
    cluster = start_routed_cluster(2, 1, replicas=1, timeouts=TIMEOUTS)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("p", 2)
        client.submit_tasks("p", [["sh", "-c", SCRIPT]], working_directory=tmp_path)
        wait_until((tmp_path / "started").exists, TIMEOUT_S, "the first attempt")
        node = client.get_task("p", 1).node
        with create_fault(
            cluster, [each for each in cluster.list_processes() if each.name == node], "isolate"
        ):
            client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        task = client.get_task("p", 1)
        assert (task.state, task.attempt_count) == ("succeeded", 2)
