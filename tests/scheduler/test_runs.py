"""The result of a granted command, when reports are late and leaders change."""

import math

import pytest

from nodelease.config import Timeouts
from nodelease.protocol.errors import ConflictError, ForbiddenError, UnavailableError
from nodelease.protocol.host_lists import expand_host_list
from nodelease.protocol.node import NodeReport
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.owners.limits import check_urgent_limits
from nodelease.scheduler.records import decode_records
from nodelease.simulation.direct_scheduler import DirectScheduler
from tests.scheduler.harness import COMMAND, Cluster, ModelAgent
from tests.scheduler.test_pool import PoolCluster


def extend_request(cluster, request_id, walltime_s):
    cluster.scheduler.extend_run(cluster.scheduler.get_run("urgent", request_id), walltime_s, cluster.now_s)


def test_exit_whose_report_is_in_transit_at_the_walltime_is_no_timeout():
    cluster = Cluster(1)
    job_id, agent = cluster.submit_job(1, 60), cluster.agents["n00"]
    agent.is_muted, agent.exit_code = True, 0
    cluster.advance_time(62)
    cluster.send_report("n00")
    assert cluster.get_run(job_id).state == "succeeded"


def test_exit_of_one_rank_outlives_its_agent_and_the_leader():
    cluster = Cluster(2)
    job_id = cluster.submit_job(2, 600)
    cluster.agents["n00"].exit_code = 0
    cluster.send_report("n00")
    cluster.advance_time(2)
    cluster.agents["n00"] = ModelAgent("boot2")
    cluster.elect_leader()
    cluster.agents["n01"].exit_code = 0
    cluster.send_report("n01")
    assert cluster.get_run(job_id).state == "succeeded"


def test_delayed_report_of_a_dead_agent_ends_no_command_of_its_successor():
    cluster = Cluster(1)
    job_id, successor = cluster.submit_job(1, 600), cluster.agents["n00"]
    cluster.agents["n00"] = dead_agent = ModelAgent("boot0")
    dead_agent.is_muted = True
    cluster.elect_leader()
    cluster.scheduler.handle_agent_message(
        "n00", NodeReport(0, "clean", cluster.now_s, term=1), cluster.now_s
    )
    cluster.agents["n00"] = successor
    cluster.connect_agent("n00")
    cluster.advance_time(1)
    assert cluster.get_run(job_id).state == "running"


def test_history_drops_the_run_that_ended_first_also_after_a_failover():
    cluster = Cluster(2, history_record_count=3)
    long_id = cluster.submit_job(1, 6000)
    for _ in range(3):
        cluster.finish_run(cluster.submit_job(1, 60))
    cluster.finish_run(long_id)
    cluster.elect_leader()
    cluster.finish_run(cluster.submit_job(1, 60))
    assert cluster.get_run(long_id).state == "succeeded"


def test_retry_of_an_extension_succeeds_after_the_command_has_ended():
    cluster = Cluster(1)
    request_id = cluster.request_urgent(1, walltime_s=10)
    extend_request(cluster, request_id, 30)
    cluster.finish_run(request_id)
    extend_request(cluster, request_id, 30)
    assert cluster.get_run(request_id).walltime_s == 30


def test_new_leader_extends_no_command_before_it_knows_when_the_holders_end():
    cluster = PoolCluster()
    cluster.add_holders("h1", lifetime_s=300)
    request_id = cluster.request_urgent(1)
    cluster.scheduler = DirectScheduler(cluster.config, 5, decode_records(cluster.store), cluster.now_s)
    with pytest.raises(UnavailableError, match="have not yet reported"):
        extend_request(cluster, request_id, 3600)


def test_quota_counts_only_the_nodes_that_a_running_request_still_has():
    cluster = Cluster(4)
    [name, _] = cluster.get_run(cluster.request_urgent(2, walltime_s=5)).nodes
    cluster.agents[name].is_muted = True
    spec = UrgentSpec(id="next", nodes=1, deadline_s=5, walltime_s=5, command=COMMAND)
    principal = Principal("user", "urgent", urgent_node_quota=2)
    with pytest.raises(ForbiddenError, match="the 2 nodes"):
        check_urgent_limits(cluster.scheduler.ledger, spec, principal)
    cluster.advance_time(6)
    check_urgent_limits(cluster.scheduler.ledger, spec, principal)


def test_command_is_not_extended_after_its_walltime():
    cluster = Cluster(1)
    request_id = cluster.request_urgent(1, walltime_s=10)
    cluster.agents["n00"].is_muted = True
    cluster.advance_time(11)
    with pytest.raises(ConflictError, match="has ended"):
        extend_request(cluster, request_id, 30)


def test_no_handoff_kills_a_command_that_was_silent_for_the_outage_limit(monkeypatch):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", Timeouts())
    cluster = Cluster(1)
    long_id, next_id, agent = cluster.submit_job(1, 86_400), cluster.submit_job(1, 60), cluster.agents["n00"]
    agent.is_muted = True
    cluster.advance_time(630)
    assert cluster.get_run(long_id).state == "failed"
    agent.is_muted, agent.has_unkillable_process = False, True
    cluster.connect_agent("n00")
    cluster.advance_time(1)
    assert cluster.scheduler.ledger.nodes["n00"].state.kill_time_s > cluster.now_s + 85_000
    agent.has_unkillable_process = False
    cluster.send_report("n00")
    cluster.advance_time(1)
    assert cluster.get_run(next_id).state == "running"


def test_request_waits_for_the_short_walltime_of_a_pending_request():
    cluster = Cluster(2)
    cluster.request_urgent(2, deadline_s=20, walltime_s=5, start_after_s=2)
    request_id = cluster.request_urgent(2, deadline_s=120)
    cluster.advance_time(10)
    assert cluster.get_run(request_id).status == "granted"


def test_ranks_have_the_order_of_the_node_list():
    cluster = Cluster(0)
    cluster.agents = {name: ModelAgent("boot1") for name in ("node10", "node9", "gpu2n1", "gpu10n1")}
    cluster.elect_leader()
    nodes = cluster.get_run(cluster.submit_job(4, 60)).nodes
    assert nodes == expand_host_list("nodes", cluster.agents["node9"].grant.rank_command.node_list)


def test_node_list_of_names_with_two_numbers_starts_with_rank_0():
    cluster = Cluster(0)
    cluster.agents = {name: ModelAgent("boot1") for name in ("r1n04", "r2n01", "r2n02", "r2n03")}
    cluster.elect_leader()
    assert cluster.get_run(cluster.request_urgent(4)).nodes == list(cluster.agents)
    assert cluster.agents["r1n04"].grant.rank_command.node_list == "r1n04,r2n[01-03]"


def test_immediate_request_is_refused_at_once_behind_one_that_waits_for_a_walltime():
    cluster = Cluster(1)
    cluster.submit_job(1, 50)
    cluster.request_urgent(1, deadline_s=60, walltime_s=30)
    assert cluster.get_run(cluster.request_urgent(1, deadline_s=60, is_immediate=True)).status == "refused"


def test_grant_permits_no_start_after_an_outage_of_unverified_duration():
    cluster = Cluster(1)
    cluster.request_urgent(1)
    cluster.elect_leader(clock_id=2)
    assert cluster.build_terms("n00").rank_command.start_by_s == -math.inf
