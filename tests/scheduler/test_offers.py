import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from nodelease.config import Policy
from nodelease.protocol.allocation import Accept, Release
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import PilotSpec
from nodelease.scheduler import planner
from nodelease.scheduler.planning.backfill import QueuePlanner
from tests.hypothesis_settings import UNTIMED_SETTINGS
from tests.scheduler.harness import Cluster
from tests.scheduler.test_backfill import GPU_LABELS, create_labelled_cluster


def create_waiting_cluster(
    *demands, headroom=0, accepts_offers=True, urgent_estimate_s=10_000, max_loan_s=10_000
):
    """Return a cluster in which a request holds one node for 1,000 s and six idle nodes wait for a job."""
    cluster = Cluster(
        7 + len(demands),
        urgent_headroom_nodes=headroom,
        urgent_estimate_s=urgent_estimate_s,
        max_loan_s=max_loan_s,
    )
    cluster.accepts_offers = accepts_offers
    cluster.blocker = cluster.request_urgent(1, walltime_s=1000)
    for index in range(len(demands)):
        cluster.start_pilot(f"p{index}", 1, demand=1, min_nodes=1, max_nodes=7)
    cluster.big_job = cluster.submit_job(7, 10)
    for index, demand in enumerate(demands):
        cluster.demands[f"p{index}"] = demand
        cluster.publish_costs(f"p{index}", {})
    cluster.advance_time(0.1)
    return cluster


def count_loans(cluster):
    return {loan.pilot: len(loan.nodes) for loan in cluster.view.list_loans()}


def test_loans_are_shared_evenly_up_to_each_backlog():
    assert count_loans(create_waiting_cluster(7, 7)) == {"p0": 3, "p1": 3}
    assert count_loans(create_waiting_cluster(2, 7, 1)) == {"p0": 1, "p1": 5}


def test_loans_leave_the_headroom():
    cluster = create_waiting_cluster(7, headroom=4)
    assert count_loans(cluster) == {"p0": 2}
    assert cluster.view.build_status("").urgent_available_node_count == 4


def test_lapsed_offer_goes_to_the_next_pilot():
    cluster = create_waiting_cluster(7, 1, accepts_offers=False)
    [offer] = cluster.allocations["p0"].offers
    cluster.demands["p1"] = 7
    cluster.publish_costs("p1", {})
    cluster.advance_time(2.1)
    assert cluster.allocations["p1"].offers[0].nodes == offer.nodes
    cluster.send_as_pilot("p0", Accept(offer.id, offer.nodes))
    cluster.advance_time(0)
    assert (cluster.outcomes[-1].confirmed, cluster.outcomes[-1].rescinded) == ([], offer.nodes)


def test_loan_stays_firm_when_the_blocker_ends_early():
    cluster = create_waiting_cluster(7)
    loans, planned_start_time = cluster.get_loans(), cluster.get_run(cluster.big_job).planned_start_time
    cluster.finish_run(cluster.blocker)
    assert cluster.get_run(cluster.request_urgent(2, is_immediate=True)).secured_node_count == 1
    cluster.advance_time(990)
    assert loans.items() <= cluster.get_loans().items()
    cluster.advance_time(12)
    assert cluster.get_run(cluster.big_job).start_time <= planned_start_time


def test_terms_of_a_loan_get_no_later_end_after_an_outage_of_unverified_duration():
    cluster = create_waiting_cluster(7)
    name = next(iter(cluster.get_loans()))
    cluster.elect_leader(clock_id=2)
    assert cluster.build_terms(name).end_by_s <= cluster.now_s
    cluster.scheduler.extend_run(cluster.scheduler.get_run("urgent", cluster.blocker), 1500, cluster.now_s)
    cluster.advance_time(0.1)
    assert cluster.agents[name].grant.end_by_s == pytest.approx(cluster.get_loans()[name], abs=1)


def test_loan_is_extended_within_its_epoch_when_the_plan_moves_later():
    cluster = create_waiting_cluster(7)
    loans = cluster.get_loans()
    epochs = {name: cluster.agents[name].epoch for name in loans}
    cluster.scheduler.extend_run(cluster.scheduler.get_run("urgent", cluster.blocker), 1500, cluster.now_s)
    cluster.advance_time(0.1)
    assert len(loans) == 6
    assert all(499 <= cluster.get_loans()[name] - return_time <= 501 for name, return_time in loans.items())
    assert {name: cluster.agents[name].epoch for name in loans} == epochs


@pytest.mark.parametrize(("run_time_s", "max_delay_s"), [(4, 60), (100, 150), (300, 450)])
def test_loans_follow_the_run_time_of_an_urgent_command_and_not_its_walltime(run_time_s, max_delay_s):
    cluster = create_waiting_cluster(7, urgent_estimate_s=60)
    epochs = {name: cluster.agents[name].epoch for name in cluster.get_loans()}
    cluster.advance_time(run_time_s)
    assert len(epochs) == 6
    assert {name: cluster.agents[name].epoch for name in cluster.get_loans()} == epochs
    cluster.finish_run(cluster.blocker)
    cluster.advance_time(max_delay_s)
    assert cluster.get_run(cluster.big_job).start_time is not None


def test_brief_failure_of_a_waiting_node_extends_no_loan():
    cluster = create_waiting_cluster(3)
    loans = cluster.get_loans()
    idle_node = next(node.name for node in cluster.view.list_nodes() if node.state == "reserved")
    cluster.scheduler.handle_agent_disconnect(idle_node, cluster.now_s)
    cluster.advance_time(59)
    assert len(loans) == 2
    assert cluster.get_loans() == loans


def test_pilot_below_its_nodes_reclaims_another_pilots_surplus():
    cluster = Cluster(4)
    cluster.start_pilot("a", 2, demand=0)
    cluster.start_pilot("b", 2, max_nodes=4)
    cluster.accepts_offers = False
    cluster.finish_run(cluster.request_urgent(2))
    cluster.advance_time(2)  # The offer to a lapses, so b may have the nodes.
    cluster.accepts_offers = True
    [offer] = cluster.allocations["b"].offers
    cluster.send_as_pilot("b", Accept(offer.id, offer.nodes))
    cluster.advance_time(10)
    assert len(cluster.list_nodes_of("pilot:b")) == 4
    cluster.demands["a"] = 2
    cluster.publish_costs("a", {})
    cluster.advance_time(3)
    assert len(cluster.list_nodes_of("pilot:a")) == len(cluster.list_nodes_of("pilot:b")) == 2


class OfferMachine(RuleBasedStateMachine):
    """Answers, repeats and delays offers among urgent requests and failovers."""

    HEADROOM = 2
    URGENT_ESTIMATE_S = MAX_LOAN_S = 10_000

    def __init__(self):
        super().__init__()
        self.cluster = create_waiting_cluster(
            7,
            7,
            headroom=self.HEADROOM,
            accepts_offers=False,
            urgent_estimate_s=self.URGENT_ESTIMATE_S,
            max_loan_s=self.MAX_LOAN_S,
        )
        self.offers = {}
        self.confirmed_nodes = {}
        self.loans = {}
        self.requests = []

    @precondition(lambda self: self.offers)
    @rule(data=st.data())
    def answer_offer(self, data):
        pilot, offer = self.offers[data.draw(st.sampled_from(sorted(self.offers)))]
        nodes = data.draw(st.lists(st.sampled_from(offer.nodes), unique=True))
        is_repeat = offer.id in self.confirmed_nodes
        self.cluster.send_as_pilot(pilot, Accept(offer.id, nodes))
        self.cluster.advance_time(0)
        outcome = self.cluster.outcomes[-1]
        assert outcome.offer_id == offer.id
        assert self.confirmed_nodes.setdefault(offer.id, outcome.confirmed) == outcome.confirmed
        assert set(outcome.rescinded) == set(nodes) - set(outcome.confirmed)
        if outcome.confirmed and not is_repeat:
            assert set(outcome.confirmed) <= set(nodes)
            assert set(outcome.confirmed) <= set(self.cluster.list_nodes_of(f"pilot:{pilot}"))
            if offer.return_time_s is not None:
                assert self.cluster.view.build_status("").urgent_available_node_count >= self.HEADROOM
                self.loans.update((node, (pilot, offer.return_time_s)) for node in outcome.confirmed)

    @rule(node_count=st.integers(1, 6), walltime_s=st.sampled_from([10, 2000]))
    def request_urgent(self, node_count, walltime_s):
        self.requests.append(self.cluster.request_urgent(node_count, walltime_s=walltime_s, deadline_s=5))

    @precondition(lambda self: self.requests)
    @rule()
    def release_urgent(self):
        scheduler = self.cluster.scheduler
        scheduler.cancel_run(scheduler.get_run("urgent", self.requests.pop()), self.cluster.now_s)
        self.cluster.advance_time(0)

    @rule(duration_s=st.sampled_from([0.03, 1, 3, 400]))
    def advance_time(self, duration_s):
        self.cluster.advance_time(duration_s)

    @rule()
    def elect_leader(self):
        self.cluster.elect_leader()

    @invariant()
    def check_loans(self):
        cluster = self.cluster
        for pilot, allocation in cluster.allocations.items():
            for offer in allocation.offers:
                self.offers.setdefault(offer.id, (pilot, offer))
        expected = {node: loan for node, loan in self.loans.items() if loan[1] > cluster.now_s}
        ledger_loans = {
            n: (loan.pilot, loan.return_time) for loan in cluster.view.list_loans() for n in loan.nodes
        }
        assert ledger_loans == {node: (pilot, round(time_s, 3)) for node, (pilot, time_s) in expected.items()}
        assert cluster.get_loans().keys() == expected.keys()
        pilots_loans = {g.node for a in cluster.allocations.values() for g in a.nodes if g.is_loan}
        assert pilots_loans == expected.keys()


class ShortLoanMachine(OfferMachine):
    """With the default estimate and limit, loans are short and extensions are frequent."""

    URGENT_ESTIMATE_S, MAX_LOAN_S = Policy().urgent_estimate_s, Policy().max_loan_s


TestOfferMachine, TestShortLoanMachine = OfferMachine.TestCase, ShortLoanMachine.TestCase
TestOfferMachine.settings = TestShortLoanMachine.settings = settings(
    UNTIMED_SETTINGS, max_examples=100, stateful_step_count=30
)


def test_regrowth_does_not_wait_for_the_plan_of_a_waiting_job(monkeypatch):
    cluster = Cluster(4)
    cluster.start_pilot("a", 4)
    cluster.submit_job(4, 100)
    request_id = cluster.request_urgent(2)
    assert len(cluster.list_nodes_of("pilot:a")) == 2
    monkeypatch.setattr(planner, "PLAN_INTERVAL_PER_OWNER_S", planner.MAX_PLAN_INTERVAL_S)
    cluster.submit_job(4, 100)
    monkeypatch.setattr(
        QueuePlanner, "plan_entries", lambda *_: pytest.fail("the plan interval has not ended")
    )
    cluster.finish_run(request_id)
    assert len(cluster.list_nodes_of("pilot:a")) == 4


@pytest.mark.parametrize(
    ("fields", "walltime_notice_s", "loan_notice_s"),
    [({}, 2, 2), ({"signal_number": 10}, 2, 2), ({"notice_s": 20}, 20, 20), ({"notice_s": 1500}, 1500, 1500)],
)
def test_grants_carry_the_notice_before_their_end(fields, walltime_notice_s, loan_notice_s):
    cluster = Cluster(3)
    cluster.start_pilot("p", 1, max_nodes=2, min_nodes=1, demand=1, walltime_s=4000, **fields)
    cluster.submit_job(1, 2000)
    cluster.submit_job(2, 100)
    cluster.demands["p"] = 2
    cluster.publish_costs("p", {})
    cluster.advance_time(1)
    grants = [cluster.agents[name].grant for name in cluster.list_nodes_of("pilot:p")]
    assert {grant.is_loan: grant.notice_s for grant in grants} == {
        False: walltime_notice_s,
        True: loan_notice_s,
    }
    assert {grant.signal_number for grant in grants} == {fields.get("signal_number", 15)}


@pytest.mark.parametrize(
    ("walltime_s", "fields", "expected_notice_s"),
    [(6, {}, 2), (3, {"notice_s": 1.5}, 1.5), (2, {}, 0.5), (2.25, {}, 0.75), (3.5, {}, 2)],
)
def test_walltime_shortens_only_a_notice_that_would_fill_it(walltime_s, fields, expected_notice_s):
    cluster = Cluster(1)
    cluster.start_pilot("p", 1, walltime_s=walltime_s, **fields)
    assert cluster.agents["n00"].grant.notice_s == expected_notice_s


def test_notice_beyond_the_walltime_is_rejected():
    with pytest.raises(InvalidInputError, match="notice_s=5000 is not less than walltime_s=4000"):
        Cluster(1).start_pilot("p", 1, walltime_s=4000, notice_s=5000)
    # Release 0.4.0 may have stored such a pilot.
    assert PilotSpec(name="p", nodes=1, walltime_s=4000, notice_s=5000).get_end_notice_s() == 1000


def test_loan_is_short_and_is_extended_while_the_job_waits():
    cluster = create_waiting_cluster(7, max_loan_s=90)
    epochs = {name: cluster.agents[name].epoch for name in cluster.get_loans()}
    for _ in range(20):
        assert all(60 <= time_s - cluster.now_s <= 91 for time_s in cluster.get_loans().values())
        cluster.advance_time(20)
    assert len(epochs) == 6
    assert {name: cluster.agents[name].epoch for name in cluster.get_loans()} == epochs
    cluster.finish_run(cluster.blocker)
    cluster.advance_time(91)
    assert cluster.get_run(cluster.big_job).start_time is not None


def test_donor_at_its_maximum_gets_an_idle_node_while_its_victim_empties():
    cluster = create_labelled_cluster(4, ["n00"])
    pilot = cluster.start_pilot("b", 1, demand=0, labels=GPU_LABELS)
    job_id = cluster.submit_job(1, 1000)
    cluster.start_pilot("a", 1, max_nodes=3)
    cluster.send_as_pilot("b", Release({"n00": pilot.nodes["n00"].state.epoch}, "idle"))
    cluster.advance_time(1)
    cluster.finish_run(job_id)
    cluster.advance_time(100)
    assert "n00" in cluster.list_nodes_of("pilot:a")
    cluster.agents["n00"].has_unkillable_process, cluster.demands["b"] = True, 1
    cluster.publish_costs("b", {})
    cluster.advance_time(3)
    assert cluster.list_nodes_of("pilot:a") == ["n01", "n02", "n03"]
