"""A request's answer stays true when nodes fail. Each test also runs without its fault."""

import pytest

from tests.scheduler.harness import Cluster
from tests.scheduler.test_reservations import create_reservation
from tests.scheduler.test_victim_limit import count_revoked_nodes, get_epochs

pytestmark = pytest.mark.parametrize("has_fault", [False, True])


def get_answer(cluster, run_id):
    run = cluster.get_run(run_id)
    return run.status, run.secured_node_count


def test_refusal_after_kills_counts_the_emptied_nodes_and_returns_them(has_fault):
    cluster = Cluster(4)
    cluster.start_pilot("a", 4)
    cluster.advance_time(2)
    epochs = get_epochs(cluster)
    cluster.agents["n00"].has_unkillable_process = has_fault
    run_id = cluster.request_urgent(4)
    cluster.advance_time(60)
    assert count_revoked_nodes(cluster, epochs) == 4
    assert get_answer(cluster, run_id) == (("refused", 3) if has_fault else ("granted", 4))
    assert cluster.list_nodes_of("pilot:a") == (["n01", "n02", "n03"] if has_fault else [])


def test_node_with_an_unkillable_process_gets_no_other_owner(has_fault):
    cluster = Cluster(1)
    cluster.start_pilot("a", 1)
    agent = cluster.agents["n00"]
    agent.has_unkillable_process = has_fault
    run_id = cluster.request_urgent(1, deadline_s=30)
    cluster.advance_time(30)
    assert get_answer(cluster, run_id) == (("refused", 0) if has_fault else ("granted", 1))
    assert bool(agent.grant and agent.grant.rank_command) != has_fault


def test_reserved_request_is_refused_after_more_failures_than_the_headroom(has_fault):
    cluster = Cluster(6, urgent_headroom_nodes=1)
    create_reservation(cluster, 2)
    job_id = cluster.submit_job(3, 1000, is_admin=False)
    for name in sorted(set(cluster.agents) - set(cluster.get_run(job_id).nodes))[:2]:
        cluster.agents[name].is_muted = has_fault
    cluster.advance_time(3)
    run_id = cluster.request_urgent(2, user="beamline")
    cluster.advance_time(60)
    assert get_answer(cluster, run_id) == (("refused", 1) if has_fault else ("granted", 2))
    assert cluster.get_run(job_id).state == "running"


def test_immediate_refusal_waits_for_a_silent_node_and_does_not_count_it(has_fault):
    cluster = Cluster(4)
    cluster.agents["n00"].is_muted = has_fault
    cluster.advance_time(3)
    run_id = cluster.request_urgent(5)
    assert cluster.get_run(run_id).status == ("pending" if has_fault else "refused")
    cluster.advance_time(cluster.scheduler.ledger.timeouts.substitution_timeout_s + 0.1)
    assert get_answer(cluster, run_id) == ("refused", 3 if has_fault else 4)
    assert ("1 do not answer" in cluster.get_run(run_id).reason) == has_fault
