"""A node that runs the site's hooks is slow, and not dead."""

import pytest
from msgspec.structs import replace

from nodelease.config import Hook
from nodelease.protocol.node import NodeReport
from tests.scheduler.harness import Cluster


def start_request_with_hook(hook_timeout_s):
    """The request takes n00, whose agent then answers but does not become clean."""
    cluster = Cluster(2)
    hook = Hook(name="a", command=("true",), timeout_s=hook_timeout_s)
    cluster.config = replace(cluster.config, hook=(hook,))
    cluster.elect_leader()
    cluster.start_pilot("tomo", 2)
    cluster.publish_costs("tomo", {"n00": 1.0, "n01": 100.0})
    cluster.agents["n00"].has_unkillable_process = True
    return cluster, cluster.request_urgent(1, deadline_s=60)


@pytest.mark.parametrize(("hook_timeout_s", "wait_s"), [(5.0, 43.75), (600.0, 29.375)])
def test_node_that_runs_its_hooks_gets_a_substitute_while_that_has_time_for_its_own(hook_timeout_s, wait_s):
    cluster, run_id = start_request_with_hook(hook_timeout_s)
    cluster.advance_time(wait_s - 0.05)
    assert (cluster.get_run(run_id).status, cluster.list_nodes_of("pilot:tomo")) == ("pending", ["n01"])
    cluster.advance_time(0.1)
    assert cluster.get_run(run_id).nodes == ["n01"]


def test_node_whose_hook_has_timed_out_gets_a_substitute_at_once():
    cluster, run_id = start_request_with_hook(5.0)
    cluster.advance_time(5.0)
    assert (cluster.get_run(run_id).status, cluster.list_nodes_of("pilot:tomo")) == ("pending", ["n01"])
    report = NodeReport(cluster.agents["n00"].epoch, "faulty", cluster.now_s, detail="the hook has timed out")
    cluster.scheduler.handle_agent_message("n00", report, cluster.now_s)
    cluster.advance_time(0.1)
    assert cluster.get_run(run_id).nodes == ["n01"]
