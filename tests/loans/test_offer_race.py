from tests.loans.offer_race import NODE_COUNT, POLICY, run_races

RACE_COUNT = 15


def test_each_node_has_one_outcome_in_every_order(start_cluster):
    orders = ["rescind_first", "accept_first", "both_in_flight", "random"] * RACE_COUNT
    counts = run_races(start_cluster(NODE_COUNT, 1, policy=POLICY), orders)
    assert counts["rescind_first", "urgent"] == counts["accept_first", "pilot"] == RACE_COUNT
    assert counts.total() == len(orders)
