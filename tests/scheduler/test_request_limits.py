"""Submissions that would evade a quota, or break the lists of other users."""

import msgspec
import pytest

from nodelease.protocol.errors import ForbiddenError, InvalidInputError
from nodelease.protocol.message import Command
from nodelease.protocol.resources import JobSpec, Principal, UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster
from tests.scheduler.test_reservations import create_reservation


def request_nodes(cluster, run_id, nodes, *, quota, deadline_s=15, **fields):
    spec = UrgentSpec(id=run_id, nodes=nodes, deadline_s=deadline_s, walltime_s=60, command=COMMAND, **fields)
    cluster.scheduler.request_urgent(spec, Principal("user", "urgent", quota), cluster.now_s)
    cluster.advance_time(0)


def test_early_send_time_does_not_give_the_quota_of_a_later_reservation():
    cluster, age_s = Cluster(4), 3660
    create_reservation(cluster, 3, start_after_s=3600, duration_s=3600, user="user")
    times_s = {"start_after_s": age_s, "deadline_s": age_s + 15}
    with pytest.raises(ForbiddenError, match="urgent_node_quota=1"):
        request_nodes(cluster, "u1", 3, quota=1, sent_cluster_time_s=cluster.now_s - age_s, **times_s)
    request_nodes(cluster, "u2", 3, quota=1, sent_cluster_time_s=cluster.now_s, **times_s)


def test_request_that_can_restart_counts_with_the_nodes_that_it_has_returned():
    for restarts in (0, 1):
        cluster = Cluster(8)
        request_nodes(cluster, "u1", 3, quota=3, restarts=restarts)
        for name in cluster.get_run("u1").nodes[1:]:
            cluster.agents[name].exit_code = 0
            cluster.send_report(name)
        cluster.advance_time(1)
        assert len(cluster.list_nodes_of("urgent:u1")) == 1
        if restarts:
            with pytest.raises(ForbiddenError, match="the 3 nodes of open requests"):
                request_nodes(cluster, "u2", 2, quota=3)
        else:
            request_nodes(cluster, "u2", 2, quota=3)


def test_send_time_that_no_list_could_show_is_rejected():
    cluster = Cluster(1)
    with pytest.raises(InvalidInputError, match="sent_cluster_time_s"):
        request_nodes(cluster, "u1", 1, quota=1, sent_cluster_time_s=-1e18)
    assert not cluster.scheduler.ledger.runs


def test_only_the_lookup_of_one_job_has_all_of_its_arguments():
    cluster, command = Cluster(1), Command(("true", *["\x01" * 100_000] * 10))
    spec = JobSpec(id="j1", nodes=1, walltime_s=10, command=command)
    run = cluster.scheduler.submit_job(spec, "user", cluster.now_s)
    assert cluster.get_run("j1").argv == command.argv
    assert len(msgspec.json.encode(cluster.view.build_run(run, with_ranks=False))) < 30_000


def test_notice_before_the_walltime_of_a_pilot_is_given_in_full_or_rejected():
    cluster = Cluster(1)
    with pytest.raises(InvalidInputError, match="is not less than walltime_s=18"):
        cluster.start_pilot("a", 1, notice_s=18, walltime_s=18)
    cluster.start_pilot("b", 1, notice_s=8, walltime_s=18)
    assert cluster.agents["n00"].grant.notice_s == 8
