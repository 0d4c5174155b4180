import pytest

from nodelease.protocol.resources import Event
from nodelease.scheduler.events.history import History
from tests.scheduler.harness import Cluster


def create_event(sequence, time, kind, **fields):
    return Event(sequence, time, kind, "pilot:p", ["n1"], 1, "", "ana", **fields)


def test_withdrawn_reclaim_is_no_end_reason():
    history = History(0, 0.0, None)
    for sequence, kind in enumerate(("granted", "reclaimed", "reclaim_withdrawn", "revoked"), start=1):
        history.apply_event(create_event(sequence, float(sequence), kind))
    assert history.ownerships["n1"].end_reason == "the walltime ended"


def test_ownership_ends_at_its_expiry_during_an_outage():
    history, end_event = History(0, 0.0, None), create_event(2, 100.0, "revoked", overdue_s={"n1": 90.0})
    history.apply_event(create_event(1, 1.0, "granted"))
    history.apply_expiries(end_event, 5.0)
    assert [usage.node_s for usage in history.compute_usage(5.0).values()] == [4.0]
    history.apply_expiries(end_event, 50.0)
    assert [usage.node_s for usage in history.compute_usage(50.0).values()] == [9.0]
    history.apply_event(end_event)
    assert [usage.node_s for usage in history.compute_usage(200.0).values()] == [9.0]


def test_next_leader_records_how_long_ago_a_grant_has_expired():
    cluster = Cluster(1)
    cluster.submit_job(1, 5)
    cluster.advance_time(1)
    cluster.now_s += 104
    cluster.elect_leader()
    cluster.advance_time(10)
    [event] = (event for event in cluster.scheduler.ledger.events if event.overdue_s)
    assert event.time_s - event.overdue_s["n00"] == pytest.approx(cluster.now_s - 110, abs=1)
