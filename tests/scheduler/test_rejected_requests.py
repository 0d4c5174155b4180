import pytest

from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import Principal, UrgentSpec
from tests.scheduler.harness import COMMAND, Cluster


def test_request_above_the_quota_leaves_an_event_and_a_free_id():
    cluster = Cluster(4)
    spec = UrgentSpec(id="u1", nodes=3, deadline_s=60, walltime_s=10, command=COMMAND)
    with pytest.raises(ForbiddenError):
        cluster.scheduler.request_urgent(spec, Principal("ana", "urgent", 2), cluster.now_s)
    cluster.advance_time(0.1)
    cluster.elect_leader()
    [event] = [event for event in cluster.scheduler.ledger.events if event.kind == "rejected"]
    assert (event.owner, event.user) == ("urgent:u1", "ana")
    assert "urgent_node_quota=2" in event.detail
    assert cluster.get_run(cluster.request_urgent(3, "ana", id="u1")).status == "granted"


def test_rejected_events_are_limited_for_each_user():
    cluster = Cluster(4)

    def count_events_after_calls(user, call_count):
        for index in range(call_count):
            spec = UrgentSpec(id=f"u{index}", nodes=3, deadline_s=60, walltime_s=10, command=COMMAND)
            with pytest.raises(ForbiddenError):
                cluster.scheduler.request_urgent(spec, Principal(user, "urgent", 2), cluster.now_s)
            cluster.advance_time(0.1)
        return sum(event.kind == "rejected" for event in cluster.scheduler.ledger.events)

    assert count_events_after_calls("ana", 100) == 10
    assert count_events_after_calls("ben", 1) == 11
    cluster.advance_time(60)
    assert count_events_after_calls("ana", 100) == 21
