"""The transition table, the stored form of a node, and a leader that loses its nodes."""

import pytest
from msgspec.structs import replace

from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.ownership.invariants import InvariantError
from nodelease.scheduler.ownership.states import Fenced, Owned
from nodelease.scheduler.ownership.transitions import (
    AcceptProof,
    AmendGrant,
    FenceNode,
    GrantNode,
    InvalidTransitionError,
    ReclaimNode,
    apply_event,
)
from nodelease.scheduler.records import CounterRecord, NodeRecord, decode_records, encode_record
from tests.scheduler.harness import Cluster

NEW_GRANT = GrantNode(Owned(99, 0, "pilot:a", 1e9, None))
# The pilot has n00, a job has n01, n02 is fenced, and n03 is clean.
INVALID_EVENTS = {
    "grant_of_an_owned_node": ("n00", NEW_GRANT),
    "grant_without_a_proof": ("n02", NEW_GRANT),
    "grant_at_an_old_epoch": ("n03", GrantNode(replace(NEW_GRANT.state, epoch=1))),
    "fence_at_an_old_epoch": ("n00", FenceNode(Fenced(1, 0, 0.0, 0.0, 15))),
    "proof_of_another_epoch": ("n02", AcceptProof(0)),
    "reclaim_of_a_command": ("n01", ReclaimNode("urgent:u", 0.0)),
    "shorter_grant": ("n01", AmendGrant(0.0, None)),
}


@pytest.fixture
def cluster():
    cluster = Cluster(4)
    cluster.start_pilot("a", 1)
    cluster.submit_job(1, 100)
    cluster.scheduler.handle_agent_disconnect("n02", cluster.now_s)
    return cluster


@pytest.mark.parametrize(("name", "event"), INVALID_EVENTS.values(), ids=INVALID_EVENTS)
def test_invalid_transition_changes_nothing_and_shows_the_history(cluster, name, event):
    ledger = cluster.scheduler.ledger
    state = ledger.nodes[name].state
    with pytest.raises(InvalidTransitionError, match=f"{name}.* history=.*FenceNode"):
        apply_event(ledger, [ledger.nodes[name]], event)
    assert ledger.nodes[name].state == state


def test_ledger_that_contradicts_itself_gets_no_leader(cluster):
    records = [
        replace(r, epoch=1) if isinstance(r, CounterRecord) else r for r in decode_records(cluster.store)
    ]
    with pytest.raises(InvariantError, match="after the ledger's epoch"):
        Scheduler(cluster.config, 9, records, cluster.now_s)


def test_reclaim_that_release_0_3_1_stored_without_a_cause_is_withdrawn(cluster):
    key = NodeRecord("n00", cluster.agents["n00"].description).key
    [record] = decode_records({key: cluster.store[key]})
    cluster.store[key] = encode_record(
        replace(record, reclaim_time_s=cluster.now_s + 10, preferred_pilot="a")
    )
    epoch = cluster.agents["n00"].epoch
    cluster.elect_leader()
    cluster.advance_time(20)
    assert cluster.agents["n00"].epoch == epoch
