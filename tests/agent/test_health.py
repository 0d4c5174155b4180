"""Periodic health hooks, on a real agent and on a running cluster."""

import asyncio
import json

from nodelease import Client
from nodelease.protocol.node import NodeReport
from nodelease.verify.waiting import wait_until
from tests.agent.harness import open_site

SCRIPT = """
if [ -e "$0/$NODELEASE_NODE" ]; then cat "$0/$NODELEASE_NODE"; exit 3; fi
if [ -e "$0/hang" ]; then sleep 600; fi
"""
FAILURE = "hook 'gpu' exited with code 3: GPU 2 is missing"


def format_health_hook(directory, timeout_s=60):
    command = json.dumps(["sh", "-c", SCRIPT, str(directory)])
    return f'\n[[health_hook]]\nname = "gpu"\ncommand = {command}\ninterval_s = 0.05\n{timeout_s=}\n'


def test_reports_carry_the_error_from_the_first_one_until_the_hook_passes():
    async def run_test():
        async with open_site() as site:
            with site.config_path.open("a") as file:
                file.write(format_health_hook(site.work_directory, timeout_s=2))
            (site.work_directory / "node1").write_text("GPU 2 is missing")
            await site.start_daemon()
            assert (await site.scheduler.receive(NodeReport)).health_error == FAILURE

            (site.work_directory / "node1").unlink()
            await site.scheduler.receive(NodeReport, state="clean", health_error="")
            await site.grant_to_pilot(1)
            (site.work_directory / "hang").touch()
            error = "hook 'gpu' exceeded timeout_s=2"
            await site.scheduler.receive(NodeReport, state="owned", health_error=error)
            assert (await site.revoke(2)).health_error == error  # A hook that hangs delays no proof.

    asyncio.run(run_test())


def test_failing_node_leaves_its_pilot_with_a_reason_and_returns_when_it_passes(start_cluster, tmp_path):
    cluster = start_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0, "reclaim_grace_s": 0})
    cluster.stop()
    with cluster.site_config_path.open("a") as file:
        file.write(format_health_hook(tmp_path))
    cluster.create(cluster.state_directory)
    with Client(cluster.client_config_path) as client:

        def wait_for_node(*expected):
            def has_expected_state():
                node = client.list_nodes()[0]
                return (node.state, node.owner, node.reason or None) == expected

            wait_until(has_expected_state, 60, f"node0001 is {expected}")

        client.start_pilot("tomo", 2)
        client.submit_tasks("tomo", [["sleep", "600"]] * 2)
        wait_for_node("owned", "pilot:tomo", None)
        for gpu_index in ("2", "3"):
            (tmp_path / "node0001").write_text(f"GPU {gpu_index} is missing")
            wait_for_node("drained", None, FAILURE.replace("GPU 2", f"GPU {gpu_index}"))
        request = client.request_urgent(["true"], nodes=2, deadline_s=30, walltime_s=30, is_immediate=True)
        assert request.status == "refused"

        (tmp_path / "node0001").unlink()
        wait_for_node("owned", "pilot:tomo", None)
