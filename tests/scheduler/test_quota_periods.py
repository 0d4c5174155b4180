"""A request counts toward its user's quota only while it may hold nodes."""

import pytest

from nodelease.config import Timeouts
from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import Principal, UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster

PRINCIPAL = Principal("user", "urgent", urgent_node_quota=4)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", Timeouts())
    return Cluster(12)


def request_nodes(cluster, run_id, nodes, start_after_s=0, walltime_s=60, **fields):
    times_s = {"start_after_s": start_after_s, "deadline_s": start_after_s + 20, "walltime_s": walltime_s}
    spec = UrgentSpec(id=run_id, nodes=nodes, command=COMMAND, **times_s, **fields)
    run = cluster.scheduler.request_urgent(spec, PRINCIPAL, cluster.now_s)
    cluster.advance_time(0)
    return run


@pytest.mark.parametrize("delays_s", [(3600, 0), (0, 3600)])
def test_requests_that_never_overlap_each_get_the_whole_quota(cluster, delays_s):
    for delay_s in delays_s:
        request_nodes(cluster, f"u{delay_s}", 4, delay_s)
    assert [cluster.get_run(run_id).status for run_id in ("u0", "u3600")] == ["granted", "pending"]


@pytest.mark.parametrize(
    "fields", [{"walltime_s": 3590}, {"walltime_s": 2000, "restarts": 1}, {"start_after_s": 3670}]
)
def test_request_that_may_overlap_an_advance_notice_is_forbidden(cluster, fields):
    request_nodes(cluster, "u1", 4, 3600)
    with pytest.raises(ForbiddenError, match="the 4 nodes of open requests"):
        request_nodes(cluster, "u2", 1, **fields)


def test_long_request_counts_beside_one_advance_notice_at_a_time(cluster):
    request_nodes(cluster, "u1", 2, 1000)
    request_nodes(cluster, "u2", 2, 2000)
    assert len(request_nodes(cluster, "u3", 2, walltime_s=3000).nodes) == 2


def test_extension_into_an_advance_notice_is_held_to_the_quota(cluster):
    request_nodes(cluster, "u1", 4, 3600)
    run = request_nodes(cluster, "u2", 4)
    cluster.scheduler.extend_run(run, 3000, cluster.now_s, principal=PRINCIPAL)
    with pytest.raises(ForbiddenError, match="the 8 nodes of open requests"):
        cluster.scheduler.extend_run(run, 4000, cluster.now_s, principal=PRINCIPAL)


def test_advance_notices_count_together_whenever_they_start(cluster):
    request_nodes(cluster, "u1", 4, 1000)
    with pytest.raises(ForbiddenError, match="the 4 nodes of open requests"):
        request_nodes(cluster, "u2", 1, 2000)
