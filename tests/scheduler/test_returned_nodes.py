"""The nodes of an urgent request return to the pilot that has lost them, also beside loans."""

import pytest

from tests.scheduler.harness import Cluster

AT_ITS_MAXIMUM = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its loans keep the pilot at max_nodes when the nodes return"
)


@pytest.mark.parametrize("max_nodes", [pytest.param(4, marks=AT_ITS_MAXIMUM), 6])
def test_pilot_that_borrows_meanwhile_gets_its_nodes_back(max_nodes):
    cluster = Cluster(10)
    cluster.submit_job(4, 300)
    short_job_id = cluster.submit_job(2, 50)
    pilot = cluster.start_pilot("a", 4, max_nodes=max_nodes)
    request_id = cluster.request_urgent(2)
    cluster.submit_job(6, 1000)
    cluster.submit_job(2, 5000)
    cluster.finish_run(short_job_id)
    cluster.advance_time(5)
    cluster.finish_run(request_id)
    cluster.advance_time(320)
    assert len(pilot.nodes) == 4
