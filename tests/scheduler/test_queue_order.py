"""Who gets freed nodes first: a run that restarts, the pilot that lost them, and the queue's head."""

import pytest

from tests.scheduler.harness import Cluster, ModelAgent


@pytest.mark.parametrize("kind", ["job", "urgent"])
def test_run_that_restarts_keeps_its_nodes_while_a_rank_stops(kind):
    cluster = Cluster(4)
    run_id = (
        cluster.submit_job(4, 1000, restarts=1) if kind == "job" else cluster.request_urgent(4, restarts=1)
    )
    waiting_id = cluster.submit_job(2, 1000)
    cluster.agents["n03"].is_muted = True
    cluster.agents["n00"] = ModelAgent("boot2")
    cluster.connect_agent("n00")
    cluster.advance_time(2)
    cluster.agents["n03"].is_muted = False
    cluster.connect_agent("n03")
    cluster.advance_time(2)
    run = cluster.get_run(run_id)
    assert (run.state, run.restart_count, cluster.get_run(waiting_id).state) == ("running", 1, "queued")


def test_node_is_offered_to_the_pilot_that_lost_it_after_an_offer_has_expired():
    cluster = Cluster(5)
    cluster.start_pilot("a", 4)
    cluster.start_pilot("b", 1, max_nodes=5)
    first_id, second_id = cluster.request_urgent(1), cluster.request_urgent(1)
    name = cluster.get_run(second_id).nodes[0]
    assert cluster.scheduler.ledger.nodes[name].preferred_pilot == "a"
    cluster.accepts_offers = False
    cluster.finish_run(first_id)
    cluster.advance_time(cluster.config.timeouts.offer_timeout_s + 0.1)
    cluster.accepts_offers = True
    cluster.finish_run(second_id)
    cluster.advance_time(1)
    assert name in cluster.list_nodes_of("pilot:a")


def test_job_stays_queued_until_a_stream_of_overlapping_requests_ends():
    cluster = Cluster(4)
    request_id = cluster.request_urgent(1)
    job_id = cluster.submit_job(4, 10)
    for _ in range(20):
        cluster.advance_time(50)
        previous_id, request_id = request_id, cluster.request_urgent(1)
        cluster.finish_run(previous_id)
        assert (cluster.get_run(request_id).status, cluster.get_run(job_id).state) == ("granted", "queued")
    cluster.finish_run(request_id)
    cluster.advance_time(2)
    assert cluster.get_run(job_id).state == "running"
