"""The guaranteed part of a pool: what the scheduler asks of the bridge, and what it promises meanwhile."""

import pytest

from nodelease.protocol.errors import RefusedError, UnavailableError
from nodelease.protocol.pool import AWAITED_NODES_MESSAGE, AcquisitionReport, GuaranteeTerms, Maintenance
from nodelease.protocol.resources import NodeSelection, ReservationSpec
from tests.scheduler.test_pool import NODE_GROUPS, PoolCluster

HOUR_S, YEAR_S = 3600, 365 * 86400


class GuaranteedCluster(PoolCluster):
    guarantee = GuaranteeTerms(max_lifetime_s=YEAR_S, lead_s=2 * HOUR_S)

    def add_guaranteed_holders(self, *names, lifetime_s=YEAR_S):
        self.add_holders(*names, lifetime_s=lifetime_s, job="guaranteed", is_guaranteed=True)

    def list_acquisitions(self, **fields):
        return [
            (acquisition.kind, acquisition.node_count)
            for acquisition in self.sync_pool(**fields).acquisitions
        ]

    def answer_acquisition(self, index=0, **fields):
        acquisition = self.sync_pool().acquisitions[index]
        answer = AcquisitionReport(key=acquisition.key, node_count=acquisition.node_count, **fields)
        return self.sync_pool(acquisitions=[answer])

    def list_spare_nodes(self):
        return [node.name for node in self.sync_pool().nodes if node.is_spare]

    def create_spec(self, node_count, start_after_s=0, name="shift", **fields):
        start_time = self.now_s + start_after_s
        return ReservationSpec(
            name=name, user="user", nodes=node_count, start_time=start_time, duration_s=8 * HOUR_S, **fields
        )

    def reserve_nodes(self, spec):
        """Return whether it is accepted, or still waits."""
        try:
            self.scheduler.create_reservation(spec, 0.0, self.now_s)
        except UnavailableError as error:
            assert AWAITED_NODES_MESSAGE in str(error)
            return False
        self.advance_time(0.1)
        return True

    def list_shortage_events(self):
        return [event.detail for event in self.scheduler.ledger.events if event.kind == "reservation_short"]


@pytest.fixture
def cluster():
    """A pilot on three preemptible holders."""
    cluster = GuaranteedCluster()
    cluster.sync_pool(node_groups=NODE_GROUPS)
    cluster.add_holders("h1", "h2", "h3", is_firm=False, lifetime_s=10 * HOUR_S)
    cluster.start_pilot("a", 3, max_nodes=8)
    cluster.publish_costs("a", {"h1": 50, "h2": 5, "h3": 9})
    return cluster


def test_preemptible_holders_serve_no_reservation_and_no_command_without_a_guaranteed_part(cluster):
    cluster.guarantee = None
    cluster.sync_pool()
    with pytest.raises(RefusedError, match="has 0 that no batch job can preempt"):
        cluster.reserve_nodes(cluster.create_spec(2))
    assert cluster.get_run(cluster.request_urgent(1)).status == "refused"


def test_refusals_name_the_setting_that_excludes_guaranteed_holders(cluster):
    cluster.sync_pool(guarantee=None, guarantee_defect="PreemptMode=WITHIN")
    with pytest.raises(RefusedError, match="PreemptMode=WITHIN"):
        cluster.reserve_nodes(cluster.create_spec(2))
    assert cluster.get_run(cluster.request_urgent(1)).reason.endswith("; PreemptMode=WITHIN")


@pytest.mark.parametrize("has_failover", [False, True])
def test_request_waits_for_the_nodes_that_it_lacks(cluster, has_failover):
    cluster.add_guaranteed_holders("g1")
    request_id = cluster.request_urgent(3, walltime_s=6 * HOUR_S)
    if has_failover:
        cluster.elect_leader()
        cluster.publish_costs("a", {"h1": 50, "h2": 5, "h3": 9})
    cluster.advance_time(5)
    assert cluster.list_acquisitions() == [("deadline", 2)]
    assert cluster.sync_pool().replaceable_nodes == ["h2", "h3", "h1"]
    assert cluster.answer_acquisition(nodes=["h2", "g2"]).replaceable_nodes == ["h3", "h1"]
    assert (cluster.get_run(request_id).status, cluster.get_run(request_id).reclaimed_node_counts) == (
        "pending",
        {},
    )
    cluster.add_guaranteed_holders("g2", "g3")
    cluster.advance_time(20)
    assert cluster.get_run(request_id).nodes == ["g1", "g2", "g3"]
    assert cluster.list_acquisitions() == cluster.list_spare_nodes() == []


def test_request_is_refused_with_the_answer_of_the_batch_system(cluster):
    request_id = cluster.request_urgent(2)
    cluster.answer_acquisition(refusal="only in 900 s")
    request = cluster.get_run(request_id)
    assert request.status == "refused" and request.reason.endswith("; only in 900 s")
    assert len(cluster.list_nodes_of("pilot:a")) == 3


def test_request_is_refused_before_its_deadline_if_the_bridge_is_down(cluster):
    request_id = cluster.request_urgent(2, deadline_s=60)
    cluster.advance_time(59)
    assert cluster.get_run(request_id).status == "refused"


def test_waiting_requests_do_not_count_on_the_same_nodes(cluster):
    cluster.add_guaranteed_holders("g1")
    cluster.request_urgent(2, walltime_s=600)
    cluster.request_urgent(2, walltime_s=600)
    assert cluster.list_acquisitions() == [("deadline", 1), ("deadline", 2)]


def test_request_replaces_no_holder_of_a_job_or_of_a_minimum():
    cluster = GuaranteedCluster()
    cluster.add_holders("h1", is_firm=False)
    cluster.submit_job(1, 100)
    cluster.add_holders("h2", "h3", is_firm=False)
    cluster.start_pilot("a", 2, min_nodes=1)
    cluster.publish_costs("a", {"h2": 5, "h3": 9})
    cluster.request_urgent(1)
    state = cluster.sync_pool()
    assert (state.replaceable_nodes, state.acquisitions[0].excluded_nodes) == (["h2"], ["h1", "h3"])


def test_tasks_on_a_replaced_holder_get_the_grace_of_the_request(cluster):
    cluster.request_urgent(1, grace_s=2)
    cluster.answer_acquisition(nodes=["h2"])
    assert cluster.scheduler.ledger.nodes["h2"].drain is None  # Slurm has not preempted it yet.
    for name in ("h1", "h2"):
        cluster.agents[name].leave_at_s = cluster.now_s + 30
        cluster.send_report(name)
    cluster.advance_time(0.1)
    cluster.sync_pool()
    cluster.advance_time(3)
    assert cluster.list_decommissioned_nodes() == ["h2"]


def test_reservation_that_starts_now_is_accepted_once_the_pool_has_its_nodes(cluster):
    spec = cluster.create_spec(2)
    assert not cluster.reserve_nodes(spec)
    assert cluster.list_acquisitions() == [("deadline", 2)]
    cluster.answer_acquisition(nodes=["g1", "g2"])
    assert not cluster.reserve_nodes(spec)
    cluster.add_guaranteed_holders("g1", "g2", "g3")
    assert len(cluster.list_spare_nodes()) == 1
    assert cluster.reserve_nodes(spec)
    assert (cluster.list_acquisitions(), len(cluster.list_spare_nodes())) == ([], 1)
    cluster.scheduler.delete_reservation("shift", cluster.now_s)
    assert len(cluster.list_spare_nodes()) == 3


def test_reservation_is_refused_if_the_nodes_do_not_arrive(cluster):
    spec = cluster.create_spec(2)
    with pytest.raises(RefusedError, match="has not added the others within 150 s"):
        while not cluster.reserve_nodes(spec):
            cluster.sync_pool()
            cluster.advance_time(10)
    assert cluster.list_acquisitions() == []


def test_reservation_takes_no_node_of_a_running_job():
    cluster = GuaranteedCluster()
    cluster.guarantee = GuaranteeTerms(max_lifetime_s=YEAR_S, lead_s=None)
    cluster.sync_pool(node_groups=NODE_GROUPS)
    cluster.add_holders("h1", is_firm=False, lifetime_s=10 * HOUR_S)
    cluster.submit_job(1, walltime_s=2 * HOUR_S)
    cluster.advance_time(5)

    def list_exclusions(kind):
        return [each.excluded_nodes for each in cluster.sync_pool().acquisitions if each.kind == kind]

    assert not cluster.reserve_nodes(spec := cluster.create_spec(1, 3 * HOUR_S))
    assert list_exclusions("query") == [[]]
    cluster.answer_acquisition()
    assert cluster.reserve_nodes(spec)
    assert list_exclusions("standing") == [["h1"]]
    assert not cluster.reserve_nodes(cluster.create_spec(1, HOUR_S, "earlier"))
    assert list_exclusions("query") == [["h1"], []]


@pytest.mark.parametrize("is_preemptible", [False, True])
def test_job_starts_on_no_holder_that_a_reservation_will_need(is_preemptible):
    cluster = GuaranteedCluster()
    cluster.sync_pool(node_groups=NODE_GROUPS)
    cluster.add_holders("h1", "h2", "h3", is_firm=False, lifetime_s=10 * HOUR_S)
    for name in ("first", "overlapping"):
        assert not cluster.reserve_nodes(spec := cluster.create_spec(1, 3 * HOUR_S, name))
        cluster.answer_acquisition()
        assert cluster.reserve_nodes(spec)
    job_ids = [
        cluster.submit_job(1, walltime_s=hour_count * HOUR_S, is_preemptible=is_preemptible)
        for hour_count in (3.5, 3.5, 2)
    ]
    cluster.advance_time(5)
    assert [cluster.get_run(job_id).state for job_id in job_ids] == ["running", "queued", "running"]
    cluster.add_guaranteed_holders("g1", "g2")
    cluster.advance_time(5)
    assert cluster.get_run(job_ids[1]).state == "running"


def test_later_reservations_get_holders_only_at_the_lead_time(cluster):
    for index, (name, expected_count) in enumerate((("first", 2), ("second", 2), ("overlapping", 4))):
        spec = cluster.create_spec(2, (3, 12, 4)[index] * HOUR_S, name)
        assert not cluster.reserve_nodes(spec)
        assert cluster.list_acquisitions()[0] == ("query", expected_count)
        cluster.answer_acquisition()
        assert cluster.reserve_nodes(spec)
    assert "standing" not in dict(cluster.list_acquisitions())
    cluster.guarantee = GuaranteeTerms(max_lifetime_s=YEAR_S, lead_s=3.5 * HOUR_S)
    assert cluster.list_acquisitions()[0] == ("standing", 2)
    cluster.guarantee = GuaranteeTerms(max_lifetime_s=YEAR_S, lead_s=None)
    assert cluster.list_acquisitions()[0] == ("standing", 4)
    cluster.advance_time(2)
    assert cluster.list_shortage_events() == []
    cluster.answer_acquisition(1, refusal="a maintenance")
    cluster.advance_time(2)
    assert cluster.list_shortage_events() == [
        "reservation:first of user lacks 2 of its 2 nodes; a maintenance"
    ]


@pytest.mark.parametrize("cause", ["holder_end", "maintenance"])
def test_reservation_that_falls_short_says_so_once(cluster, cause):
    cluster.add_guaranteed_holders("g1", "g2")
    assert cluster.reserve_nodes(cluster.create_spec(2))
    cluster.elect_leader()
    fields = (
        {"maintenances": [Maintenance(nodes=["g1"], remaining_s=HOUR_S)]} if cause == "maintenance" else {}
    )
    if cause == "holder_end":
        cluster.stop_agent("g1")
    assert cluster.list_acquisitions(**fields) == [("standing", 1)]
    cluster.advance_time(5)
    message = "reservation:shift of user lacks 1 of its 2 nodes"
    assert cluster.list_shortage_events() == [message]
    assert message in cluster.view.build_status("leader").warnings
    assert cluster.view.list_reservations()[0].missing_node_count == 1
    if cause == "holder_end":
        cluster.add_guaranteed_holders("g3")
    assert cluster.list_acquisitions() == []  # The maintenance is cancelled.
    cluster.advance_time(2)
    assert message not in cluster.view.build_status("leader").warnings


def test_job_does_not_keep_a_guaranteed_node_from_the_batch_system():
    cluster = GuaranteedCluster()
    cluster.add_guaranteed_holders("g1")
    job_id = cluster.submit_job(1, 100)
    assert cluster.list_spare_nodes() == ["g1"]
    cluster.sync_pool(released_holder_ids=["guaranteed-g1"])
    cluster.advance_time(50)
    assert cluster.get_run(job_id).state == "running"


def test_no_node_of_an_unknown_type_is_acquired_for_a_label():
    cluster = GuaranteedCluster()
    cluster.add_holders("h1", is_firm=False)
    cluster.request_urgent(1, gpus=1)
    assert [acquisition.group_keys for acquisition in cluster.sync_pool().acquisitions] == [()]


def test_holder_leaves_before_a_maintenance(cluster):
    cluster.add_guaranteed_holders("g1")
    cluster.sync_pool(maintenances=[Maintenance(nodes=["g1"], remaining_s=100)])
    assert cluster.get_run(cluster.request_urgent(1, deadline_s=5, walltime_s=200)).status == "refused"
    cluster.advance_time(101)
    assert cluster.list_decommissioned_nodes() == ["g1"]


def test_holder_of_min_nodes_stays_until_its_successor_has_joined():
    cluster = GuaranteedCluster(min_pool_nodes=2)
    assert cluster.list_acquisitions() == [("standing", 2)]
    cluster.add_guaranteed_holders("g1")
    cluster.add_guaranteed_holders("g2", lifetime_s=HOUR_S)
    assert (cluster.list_acquisitions(), cluster.list_spare_nodes()) == ([("standing", 1)], [])
    assert {node.state for node in cluster.sync_pool().nodes} == {"used"}
    cluster.add_guaranteed_holders("g3")
    assert (cluster.list_acquisitions(), cluster.list_spare_nodes()) == ([], ["g2"])


def test_successors_wait_for_the_reserved_nodes_that_a_script_takes():
    cluster = GuaranteedCluster()
    cluster.sync_pool()
    cluster.add_guaranteed_holders("g1", "g2", "g3")
    assert cluster.reserve_nodes(cluster.create_spec(3))
    cluster.request_urgent(2, is_batch_script=True)
    state = cluster.report_job("held")
    [acquisition] = state.acquisitions
    assert (acquisition.node_count, acquisition.script_nodes) == (2, state.transfers[0].nodes)
    cluster.advance_time(2)
    assert cluster.list_shortage_events() == []


def test_drained_node_loses_its_holder_and_gets_no_other():
    cluster = GuaranteedCluster()
    cluster.add_holders("h1", "h2")
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["h1"]), cluster.now_s)
    assert cluster.sync_pool().drained_nodes == cluster.list_decommissioned_nodes() == ["h1"]
    cluster.stop_agent("h1")
    assert cluster.sync_pool(ended_holder_ids={"h1": "job-h1"}).drained_nodes == ["h1"]


def test_minimum_of_a_pilot_does_not_move_onto_reserved_nodes_when_slurm_preempts_its_others():
    cluster = GuaranteedCluster()
    cluster.sync_pool()
    cluster.add_holders("h1", "h2", is_firm=False)
    cluster.start_pilot("a", 2, min_nodes=2, max_nodes=8)
    cluster.add_guaranteed_holders("g1", "g2")
    assert cluster.reserve_nodes(cluster.create_spec(2))
    cluster.advance_time(5)
    assert len(cluster.list_nodes_of("pilot:a")) == 4
    for name in ("h1", "h2"):
        cluster.stop_agent(name)
    cluster.sync_pool(ended_holder_ids={"h1": "job-h1", "h2": "job-h2"})
    request_id = cluster.request_urgent(2, deadline_s=8)
    cluster.advance_time(8)
    assert cluster.get_run(request_id).status == "granted"


def test_minimum_of_a_pilot_does_not_keep_guaranteed_nodes_from_the_batch_system():
    cluster = GuaranteedCluster()
    cluster.sync_pool()
    cluster.add_guaranteed_holders("g1", "g2", "g3", "g4")
    cluster.start_pilot("a", 2, min_nodes=2, max_nodes=4)
    assert cluster.list_spare_nodes() == ["g1", "g2", "g3", "g4"]
    assert cluster.reserve_nodes(cluster.create_spec(2))
    spare_names = cluster.list_spare_nodes()
    assert len(spare_names) == 2
    cluster.sync_pool(released_holder_ids=[f"guaranteed-{name}" for name in spare_names])
    cluster.advance_time(60)
    assert cluster.list_acquisitions() == cluster.list_shortage_events() == []


def test_minimum_of_a_pilot_keeps_guaranteed_nodes_that_a_later_reservation_would_have_to_replace():
    cluster = GuaranteedCluster()
    cluster.sync_pool()
    cluster.add_guaranteed_holders("g1", "g2", "g3", "g4")
    cluster.start_pilot("a", 2, min_nodes=2, max_nodes=4)
    assert cluster.reserve_nodes(cluster.create_spec(2, start_after_s=HOUR_S))
    assert cluster.list_spare_nodes() == []


def test_urgent_command_outlasts_a_maintenance_that_is_announced_after_its_start(cluster):
    cluster.add_guaranteed_holders("g1")
    request_id = cluster.request_urgent(1, walltime_s=600)
    cluster.advance_time(20)
    cluster.sync_pool(maintenances=[Maintenance(nodes=["g1"], remaining_s=100)])
    cluster.advance_time(300)
    assert cluster.get_run(request_id).state == "running"
