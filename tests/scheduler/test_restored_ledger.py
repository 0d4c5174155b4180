import itertools

import pytest

from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.scheduler.owners.runs import get_output_path
from tests.scheduler.harness import Cluster


def restore_ledger(cluster):
    cluster._terms = itertools.count(1 << GENERATION_SHIFT | 1)
    cluster.elect_leader()
    cluster.advance_time(10)
    return cluster.scheduler.ledger


def test_restore_ends_every_grant_and_the_pilot_gets_new_ones():
    cluster = Cluster(3)
    cluster.start_pilot("tomo", 2)
    cluster.submit_job(1, 600)
    cluster.advance_time(1)
    ledger = restore_ledger(cluster)
    assert [run.record.rank_states for run in ledger.runs.values()] == [["lost"]]
    assert [node.state.epoch >> GENERATION_SHIFT for node in ledger.pilots["tomo"].nodes.values()] == [1, 1]


def test_run_after_a_restore_has_its_own_log_directory():
    cluster = Cluster(1)
    ledger = restore_ledger(cluster)
    cluster.submit_job(1, 600)
    [run] = ledger.runs.values()
    directory_number = int(get_output_path(ledger, run, 0).removesuffix("/0.log").rpartition("-")[2])
    assert directory_number >> GENERATION_SHIFT == 2  # The sequence number has the generation too.


@pytest.mark.parametrize(
    "silence_s",
    [5, pytest.param(300, marks=pytest.mark.xfail(strict=True, reason="a job has no lease that expires"))],
)
def test_restored_job_does_not_start_while_a_silent_node_may_run_it(silence_s):
    cluster = Cluster(2, urgent_headroom_nodes=0)
    blocking_id, job_id = cluster.submit_job(2, 600), cluster.submit_job(1, 600)
    backup = dict(cluster.store)
    cluster.finish_run(blocking_id)
    cluster.advance_time(2)
    [name] = cluster.get_run(job_id).nodes
    cluster.agents[name].is_muted = cluster.agents[name].is_unreachable = True
    cluster.store = backup
    restore_ledger(cluster)
    cluster.advance_time(silence_s)
    assert cluster.get_run(job_id).nodes == []
    cluster.agents[name].is_muted = cluster.agents[name].is_unreachable = False
    cluster.connect_agent(name)
    cluster.advance_time(5)
    assert cluster.get_run(job_id).state == "running"


def restore_pending_request(deadline_s):
    """Return the cluster, the request's id and the silent node that runs it, 10 s after a restore at 7 s."""
    cluster = Cluster(2, urgent_headroom_nodes=0)
    request_id = cluster.request_urgent(1, start_after_s=5, deadline_s=deadline_s)
    backup = dict(cluster.store)
    cluster.advance_time(7)
    [name] = cluster.get_run(request_id).nodes
    cluster.agents[name].is_muted = cluster.agents[name].is_unreachable = True
    cluster.store = backup
    restore_ledger(cluster)
    return cluster, request_id, name


def test_restored_request_does_not_start_while_a_silent_node_may_run_it():
    cluster, request_id, name = restore_pending_request(deadline_s=300)
    cluster.advance_time(5)
    assert cluster.list_nodes_of(f"urgent:{request_id}") == [name]
    cluster.agents[name].is_muted = cluster.agents[name].is_unreachable = False
    cluster.connect_agent(name)
    cluster.advance_time(5)
    assert cluster.get_run(request_id).state == "running"


@pytest.mark.parametrize(("deadline_s", "duration_s"), [(20, 1), (35, 15), (300, 30)])
def test_dead_node_does_not_make_a_restored_request_miss_its_deadline(deadline_s, duration_s):
    cluster, request_id, _ = restore_pending_request(deadline_s)
    cluster.advance_time(duration_s)
    assert cluster.get_run(request_id).state == "running"


def test_new_request_after_a_restore_does_not_wait_for_a_silent_node():
    cluster, old_id, _ = restore_pending_request(deadline_s=300)
    request_id = cluster.request_urgent(1, priority=1)
    cluster.advance_time(1)
    assert (cluster.get_run(request_id).state, cluster.get_run(old_id).nodes) == ("running", [])
