import itertools

import pytest

from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.scheduler.owners.runs import get_output_path
from nodelease.scheduler.views import get_urgent_status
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


def restore_beside_silent_node(cluster, backup, run_id):
    """Restore `backup` while the node that has started the run since cannot be reached."""
    [name] = cluster.get_run(run_id).nodes
    cluster.agents[name].is_muted = cluster.agents[name].is_unreachable = True
    cluster.store = backup
    restore_ledger(cluster)


@pytest.mark.parametrize("silence_s", [5, 300])
def test_queued_job_of_a_backup_runs_again_only_if_it_is_resubmitted(silence_s):
    cluster = Cluster(2, urgent_headroom_nodes=0)
    blocking_id, job_id = cluster.submit_job(2, 600), cluster.submit_job(1, 600)
    backup = dict(cluster.store)
    cluster.finish_run(blocking_id)
    cluster.advance_time(2)
    restore_beside_silent_node(cluster, backup, job_id)
    cluster.advance_time(silence_s)
    job = cluster.get_run(job_id)
    assert (job.state, job.nodes) == ("failed", []) and "may have run" in job.reason
    new_id = cluster.submit_job(1, 600)
    cluster.elect_leader()
    cluster.advance_time(10)
    assert (cluster.get_run(new_id).state, cluster.get_run(job_id).state) == ("running", "failed")


@pytest.mark.parametrize("request_count", [1, 2])
@pytest.mark.parametrize("deadline_s", [6, 20, 300])
def test_pending_request_of_a_backup_is_unavailable_and_delays_no_new_one(deadline_s, request_count):
    cluster = Cluster(3, urgent_headroom_nodes=0)
    ids = [cluster.request_urgent(1, start_after_s=3, deadline_s=deadline_s) for _ in range(request_count)]
    backup = dict(cluster.store)
    cluster.advance_time(7)
    restore_beside_silent_node(cluster, backup, ids[0])
    new_id = cluster.request_urgent(2)
    cluster.advance_time(1)
    assert cluster.get_run(new_id).state == "running"
    for request_id in ids:
        run = cluster.scheduler.ledger.runs[f"urgent:{request_id}"]
        assert (get_urgent_status(run, is_due=False)[0], run.record.nodes) == ("unavailable", [])


def test_running_job_of_a_backup_is_not_restarted():
    """It may have ended, or restarted on another node, since the backup."""
    cluster = Cluster(2, urgent_headroom_nodes=0)
    job_id = cluster.submit_job(1, 600, restarts=1)
    cluster.advance_time(2)
    backup = dict(cluster.store)
    cluster.finish_run(job_id)
    cluster.store = backup
    restore_ledger(cluster)
    cluster.advance_time(60)
    job = cluster.get_run(job_id)
    assert (job.state, job.restart_count) == ("failed", 0) and "may have run" in job.reason
