from dataclasses import dataclass, field

import pytest

from nodelease.allocation.negotiator import Negotiator
from nodelease.allocation.workload import Progress
from nodelease.config import Policy, Timeouts
from nodelease.protocol.allocation import (
    Accept,
    Allocation,
    LeaseRenewed,
    NodeCost,
    NodeGrant,
    Offer,
    OfferOutcome,
    Release,
    Renew,
)
from nodelease.protocol.message import LeaderAnnouncement
from nodelease.protocol.node import NodeDescription
from nodelease.protocol.resources import PilotSpec

CLUSTER_TIME_S = 5000.0


@dataclass
class StaticWorkload:
    node_demand: int = 0
    task_duration_s: float = 10.0
    idle_times_s: dict[str, float] = field(default_factory=dict)

    def get_node_demand(self, max_duration_s):
        return self.node_demand if self.task_duration_s < max_duration_s else 0

    def get_idle_time_s(self, node):
        return self.idle_times_s.get(node)

    def get_cost(self, node, clock_offset_s):
        return NodeCost(node, 0, 0.0)

    def take_changed_nodes(self):
        return set()

    def take_losses(self):
        return []

    def list_unusable_nodes(self):
        return []

    def get_progress(self):
        return Progress({}, False, 0.0, 0.0)


def create_allocation(nodes, offers=(), counter=1, min_nodes=0, is_contended=False):
    grants = [NodeGrant(node, 7, "boot", b"", NodeDescription("host:1", 2), 1e9) for node in nodes]
    spec = PilotSpec(name="p", nodes=4, min_nodes=min_nodes)
    return Allocation(
        (1, counter),
        CLUSTER_TIME_S,
        "active",
        "queue",
        "user",
        spec,
        grants,
        list(offers),
        is_contended,
        True,
    )


def create_negotiator(workload, allocation):
    negotiator = Negotiator(Timeouts(return_margin_s=1.0), Policy())
    negotiator.workload = workload
    negotiator.handle_message(allocation, 0.0)
    return negotiator


def advance(negotiator, now_s, message_type):
    negotiator.negotiate(now_s)
    negotiator.handle_tick(now_s)
    return [message for message in negotiator.take_messages() if isinstance(message, message_type)]


OFFER_CASES = {  # Test id: (kind, offered nodes, seconds until the return, node demand, expected nodes)
    "regrow_without_backlog": ("regrow", "xyz", None, 0, "xyz"),
    "grow_as_far_as_the_backlog": ("grow", "xyz", None, 4, "xy"),
    "grow_without_backlog": ("grow", "xyz", None, 1, ""),
    "loan_that_fits": ("loan", "xyz", 14, 9, "xyz"),
    "loan_that_fits_only_without_the_margin": ("loan", "xyz", 12.5, 9, ""),
    "extension_with_backlog": ("extension", "ab", 14, 9, "ab"),
    "extension_of_the_busy_node_only": ("extension", "ab", 5, 9, "a"),
}


@pytest.mark.parametrize(
    ("kind", "nodes", "window_s", "node_demand", "expected_nodes"), OFFER_CASES.values(), ids=OFFER_CASES
)
def test_offer_answer(kind, nodes, window_s, node_demand, expected_nodes):
    offer = Offer("o", kind, list(nodes), CLUSTER_TIME_S + 2, window_s and CLUSTER_TIME_S + window_s)
    workload = StaticWorkload(node_demand, idle_times_s={"b": 0.0})
    negotiator = create_negotiator(workload, create_allocation("ab", [offer]))
    assert advance(negotiator, 0.0, Accept)[0] == Accept("o", list(expected_nodes))


def test_concurrent_offers_share_one_backlog():
    offers = [Offer("first", "grow", ["w", "x"], 1e9), Offer("second", "grow", ["y", "z"], 1e9)]
    negotiator = create_negotiator(StaticWorkload(3), create_allocation("", offers))
    assert advance(negotiator, 0.0, Accept)[:2] == [Accept("first", ["w", "x"]), Accept("second", ["y"])]


def test_same_answer_is_repeated_until_the_outcome():
    workload = StaticWorkload(1)
    negotiator = create_negotiator(workload, create_allocation("", [Offer("o", "grow", ["x", "y"], 1e9)]))
    advance(negotiator, 0.0, Accept)
    workload.node_demand = 2
    assert advance(negotiator, 1.0, Accept) == [Accept("o", ["x"])]
    assert not negotiator.grants
    negotiator.handle_message(OfferOutcome("o", [], ["x"]), 1.0)
    assert advance(negotiator, 2.0, Accept) == []


@pytest.mark.parametrize(
    ("is_contended", "min_nodes", "expected_releases"),
    [
        (False, 0, []),
        (True, 0, [Release({"a": 7, "b": 7}, "idle")]),
        (True, 3, [Release({"a": 7}, "idle")]),
    ],
)
def test_idle_nodes_are_released_to_others(is_contended, min_nodes, expected_releases):
    workload = StaticWorkload(idle_times_s={"a": 61.0, "b": 61.0, "c": 59.0})
    allocation = create_allocation("abcd", min_nodes=min_nodes, is_contended=is_contended)
    negotiator = create_negotiator(workload, allocation)
    assert advance(negotiator, 0.0, Release) == expected_releases
    assert advance(negotiator, 1.0, Release) == expected_releases
    negotiator.handle_message(create_allocation("cd", counter=2), 1.0)
    assert advance(negotiator, 2.0, Release) == []


def test_withheld_release_is_withdrawn_for_a_backlog_once_none_is_in_transit():
    workload = StaticWorkload(idle_times_s={"a": 61.0})
    negotiator = create_negotiator(workload, create_allocation("ab", is_contended=True))
    for now_s in (0.0, 1.0, 2.0):
        assert advance(negotiator, now_s, Release) == [Release({"a": 7}, "idle")]
        negotiator.handle_message(LeaseRenewed(now_s, CLUSTER_TIME_S + now_s), now_s)
    workload.node_demand, workload.idle_times_s = 2, {}
    for now_s in (3.0, 4.0):
        assert advance(negotiator, now_s, Release) == []
        assert list(negotiator.grants) == ["b"]
    negotiator.handle_message(LeaseRenewed(3.0, CLUSTER_TIME_S + 4.0), 4.0)
    assert advance(negotiator, 5.0, Release) == []
    assert negotiator.grants["a"].epoch == 7


def test_stale_allocation_is_ignored():
    negotiator = create_negotiator(StaticWorkload(), create_allocation("a", counter=2))
    negotiator.handle_message(create_allocation("ab", counter=1), 0.0)
    assert list(negotiator.grants) == ["a"]


def test_recovering_pilot_renews_and_keeps_its_nodes():
    negotiator = create_negotiator(None, create_allocation("ab", is_contended=True))
    assert advance(negotiator, 0.0, object) == [Renew(0.0, 2, accepts_deltas=True)]


def test_new_leader_gets_every_cost():
    negotiator = create_negotiator(StaticWorkload(), create_allocation("ab"))
    advance(negotiator, 0.0, Renew)
    assert advance(negotiator, 1.0, Renew)[0].costs == []
    negotiator.handle_message(LeaderAnnouncement(2), 1.1)
    assert [cost.node for cost in advance(negotiator, 1.1, Renew)[0].costs] == ["a", "b"]


WASTE_CASES = {  # Test ID: (now_s, kill_time_s, notice_s, refill_s, expected_slot_s)
    "both_killed": (10, 11, 0, 0, 10 + 6),
    "one_ends_and_its_slot_idles": (10, 19, 0, 0, 7 + 14),
    "end_after_the_signal": (10, 13, 2, 0, 12 + 8),
    "overdue_attempt_is_killed": (13, 19, 0, 0, 18 + 14),
    "slot_is_refilled_twice": (10, 19, 0, 3, 1 + 14),
    "refill_ends_before_the_signal": (10, 19, 2, 3, 4 + 14),
}


@pytest.mark.parametrize(
    ("now_s", "kill_time_s", "notice_s", "refill_s", "expected_slot_s"), WASTE_CASES.values(), ids=WASTE_CASES
)
def test_waste_is_killed_and_idle_slot_time(now_s, kill_time_s, notice_s, refill_s, expected_slot_s):
    cost = NodeCost(
        "a", 2, start_time_sum_s=1 + 5, penalty_s=3, expected_ends=[(1, 12, 1)], refill_s=refill_s
    )
    assert cost.estimate_waste(now_s, kill_time_s, notice_s) == expected_slot_s
