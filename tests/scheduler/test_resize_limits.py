import pytest

from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import PilotResize
from tests.scheduler.harness import Cluster


def test_user_can_shrink_but_not_raise_a_minimum_that_exceeds_the_limit():
    cluster = Cluster(8, max_user_min_nodes_fraction=0.25, urgent_headroom_nodes=0)
    pilot = cluster.start_pilot("a", 6, min_nodes=4, is_admin=True)
    for resize in (PilotResize(nodes=5), PilotResize(min_nodes=3)):
        cluster.scheduler.resize_pilot(pilot, resize, cluster.now_s, is_admin=False)
    assert (pilot.record.spec.nodes, pilot.record.spec.min_nodes) == (5, 3)
    with pytest.raises(ForbiddenError, match="limit of 2 nodes"):
        cluster.scheduler.resize_pilot(pilot, PilotResize(min_nodes=4), cluster.now_s, is_admin=False)
