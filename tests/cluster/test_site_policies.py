"""An account of a Unix group, a maintenance window and a preferred label, across the loss of the leader."""

import grp
import os
import pwd
import signal
import time

import pytest

from nodelease import Client, ForbiddenError
from nodelease.protocol.errors import RefusedError
from tests.api.test_user_role import create_user_client
from tests.cluster.support import inject_fault


@pytest.mark.slow
def test_policies_survive_a_failover(start_cluster):
    cluster = start_cluster(3, 1, replicas=3, policy={"urgent_charge_factor": 2, "urgent_headroom_nodes": 0})
    group = grp.getgrgid(pwd.getpwnam("nobody").pw_gid).gr_name
    with Client(cluster.client_config_path, timeout_s=60) as client:
        client.set_account("tomo", members=f"@{group}", node_hours=100)
        client.set_account("saxs")
        names = [node.name for node in client.list_nodes()]
        window = client.create_maintenance(names[0], start_time=time.time() + 1000, duration_s="1h")
        request = client.request_urgent(
            ["sleep", "600"], nodes=2, deadline_s=60, walltime_s=2000, account="saxs", prefer_label="rack"
        )
        assert request.nodes == names[1:]
        leaders = [each for each in cluster.list_processes() if each.role == "scheduler" and each.is_leader]
        with inject_fault(cluster, leaders, signal.SIGKILL):
            assert [each.start_time for each in client.list_maintenance()] == pytest.approx(
                [window.start_time], abs=5
            )
            with pytest.raises(RefusedError, match=request.id):
                client.create_maintenance(names, start_time="now", duration_s="1h")
            with create_user_client(cluster, client, "user") as user_client:
                assert [account.name for account in user_client.list_accounts()] == ["tomo"]
                options = {"nodes": 1, "walltime_s": 5000, "working_directory": os.sep}
                job = user_client.submit_job(["true"], **options)
                assert (job.account, job.state) == ("tomo", "queued")
                with pytest.raises(ForbiddenError, match="no member"):
                    user_client.submit_job(["true"], account="saxs", **options)
                with pytest.raises(ForbiddenError):
                    user_client.set_account("tomo", is_unlimited=True)
                user_client.cancel_job(job.id)
            client.release_urgent(request.id)
            [allocation] = client.list_charged_allocations()
            duration_s = allocation.end_time - allocation.start_time
            assert allocation.charged_node_s == pytest.approx(2 * 2 * duration_s, abs=0.02)
            assert 3600 * client.list_accounts()[0].used_node_hours == pytest.approx(4 * duration_s, abs=0.02)
