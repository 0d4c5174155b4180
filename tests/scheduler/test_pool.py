"""Nodes in holder jobs: demand, departure, loans and transfers to batch jobs."""

import math

import pytest
from msgspec.structs import replace

from nodelease.config import Pool
from nodelease.protocol.allocation import Release, Renew
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.node import Holder
from nodelease.protocol.pool import (
    NodeGroup,
    NodeShortage,
    NodeType,
    PoolReport,
    ScriptRequirements,
    TransferReport,
)
from nodelease.protocol.resources import NodeSelection, ReservationSpec
from nodelease.scheduler.batch_pool.pool import build_pool_state
from tests.scheduler.harness import DESCRIPTION, Cluster, ModelAgent

POOL = Pool(partition="pool", urgent_partition="urgent", max_nodes=8)


class PoolCluster(Cluster):
    guarantee = None

    def __init__(self, node_count=0, min_pool_nodes=0, **policy):
        super().__init__(node_count, replace(POOL, min_nodes=min_pool_nodes), **policy)

    def add_holders(self, *names, lifetime_s=3600, is_loan=False, is_firm=True, job="job", **fields):
        for name in names:
            description = replace(
                DESCRIPTION, is_firm=is_firm, holder=Holder(f"{job}-{name}", is_loan, **fields)
            )
            self.agents[name] = ModelAgent(f"boot-{job}", description, self.now_s + lifetime_s)
            self.connect_agent(name)
        self.advance_time(0.1)

    def stop_agent(self, name):
        del self.agents[name]
        self.scheduler.handle_agent_disconnect(name, self.now_s)
        self.advance_time(0.1)

    def list_decommissioned_nodes(self):
        return [name for name, agent in self.agents.items() if agent.decommissioned_holder_id]

    def sync_pool(self, *transfers, **fields):
        report = PoolReport(
            **{
                "bridge_id": "bridge",
                "transfers": list(transfers),
                "max_lifetime_s": POOL.holder_time_limit_s,
                "guarantee": self.guarantee,
            }
            | fields
        )
        self.scheduler.apply_pool_report(report, self.now_s)
        self.advance_time(0.1)
        return build_pool_state(self.scheduler.ledger)

    def report_job(self, state, job_id="77", reason=None, **fields):
        [transfer] = self.sync_pool().transfers
        return self.sync_pool(
            TransferReport(key=transfer.key, state=state, job_id=job_id, reason=reason, **fields)
        )


def list_node_names(cluster):
    return [node.name for node in cluster.view.list_nodes()]


def test_demand_follows_the_queue_and_the_backlog():
    cluster = PoolCluster()
    cluster.start_pilot("a", 2, max_nodes=6, demand=5)
    assert cluster.sync_pool().missing_node_count == 2
    cluster.add_holders("h1", "h2", "h3")
    assert cluster.sync_pool().missing_node_count == 2
    cluster.send_as_pilot("a", Renew(0.0, 1))
    state = cluster.sync_pool()
    assert state.missing_node_count == 0
    assert sorted(node.state for node in state.nodes) == ["surplus", "surplus", "used"]
    with pytest.raises(InvalidInputError, match="nodes=9 exceeds the cluster's 8 nodes"):
        cluster.start_pilot("b", 9)


NODE_GROUPS = [
    NodeGroup(key="plain", node_type=NodeType(slots=2, memory_mb=100, labels={"rack": "a"}), node_count=3),
    NodeGroup(key="large", node_type=NodeType(slots=2, memory_mb=900, labels={"rack": "b"}), node_count=3),
    NodeGroup(
        key="gpu", node_type=NodeType(slots=2, memory_mb=100, gpus=4, labels={"rack": "b"}), node_count=2
    ),
]


@pytest.mark.parametrize(
    ("fields", "expected_keys", "max_node_count"),
    [
        ({"gpus": 1}, ("gpu",), 2),
        ({"memory_mb": 500}, ("large",), 3),
        ({"labels": {"rack": "a"}}, ("plain",), 3),
        ({"same_label": "rack"}, ("gpu", "large"), 5),
    ],
)
def test_job_that_only_some_nodes_serve_gets_holders_on_those(fields, expected_keys, max_node_count):
    cluster = PoolCluster()
    cluster.add_holders("h1")  # It suits none of them.
    cluster.sync_pool(node_groups=NODE_GROUPS)
    cluster.submit_job(2, 60, **fields)
    state = cluster.sync_pool()
    assert (state.missing_node_count, state.shortages) == (0, [NodeShortage(expected_keys, 2)])
    assert [node.state for node in state.nodes] == ["surplus"]
    with pytest.raises(InvalidInputError, match=f"exceeds the cluster's {max_node_count} nodes"):
        cluster.submit_job(max_node_count + 1, 60, **fields)


def test_tasks_that_need_gpus_are_accepted_and_get_holders_with_gpus():
    cluster = PoolCluster()
    cluster.add_holders("h1")
    cluster.sync_pool(node_groups=NODE_GROUPS)
    assert (2, 100, 4) in cluster.scheduler.ledger.node_sizes
    cluster.start_pilot("a", 1, max_nodes=8)
    for required_size, expected in (((1, 0, 1), (0, [NodeShortage(("gpu",), 2)])), ((1, 50, 0), (7, []))):
        cluster.send_as_pilot("a", Renew(0.0, 8, required_sizes=[required_size]))
        state = cluster.sync_pool()
        assert (state.missing_node_count, state.shortages) == expected


def test_status_has_the_warnings_of_the_bridge_and_reports_its_silence():
    cluster = PoolCluster()
    cluster.sync_pool(warnings=["too many jobs"])
    assert cluster.view.build_status("leader").warnings == ["too many jobs"]
    cluster.advance_time(100)
    cluster.scheduler.run_step(cluster.now_s)
    [warning] = cluster.view.build_status("leader").warnings
    assert warning.startswith("no bridge has called for 100 s")


def test_busy_nodes_and_min_nodes_are_no_surplus():
    cluster = PoolCluster()
    cluster.add_holders("h1", "h2", "h3")
    cluster.start_pilot("a", 3, min_nodes=1, demand=0)
    assert [node.state for node in cluster.sync_pool().nodes].count("surplus") == 2
    cluster.publish_costs("a", {"h1": 5, "h2": 5})
    assert [node.name for node in cluster.sync_pool().nodes if node.state == "surplus"] == ["h3"]


def test_command_gets_only_nodes_that_stay_for_its_walltime():
    cluster = PoolCluster()
    cluster.add_holders("h1", lifetime_s=600)
    job_id = cluster.submit_job(1, 1000)
    assert (cluster.get_run(job_id).state, cluster.sync_pool().missing_node_count) == ("queued", 1)
    assert cluster.get_run(cluster.request_urgent(1, walltime_s=1000)).status == "refused"
    cluster.add_holders("h2")
    assert cluster.get_run(job_id).nodes == ["h2"]
    request_id = cluster.request_urgent(1, walltime_s=100)
    with pytest.raises(ConflictError, match="holder jobs"):
        cluster.scheduler.extend_run(cluster.scheduler.get_run("urgent", request_id), 700, cluster.now_s)


@pytest.mark.parametrize("has_failover", [False, True])
def test_leave_notice_becomes_a_reclaim_and_the_node_is_removed(has_failover):
    cluster = PoolCluster()
    cluster.add_holders("h1", "h2", is_firm=False)
    cluster.start_pilot("a", 2)
    leave_time_s = cluster.agents["h1"].leave_at_s = cluster.now_s + 20
    cluster.send_report("h1")
    cluster.advance_time(0.1)
    reclaim_times_s = {grant.node: grant.reclaim_time_s for grant in cluster.allocations["a"].nodes}
    assert reclaim_times_s == {"h1": pytest.approx(leave_time_s), "h2": None}
    if has_failover:
        cluster.elect_leader()
    cluster.scheduler.resume_nodes(NodeSelection(nodes=["h1"]), cluster.now_s)
    cluster.advance_time(19)
    assert cluster.agents["h1"].decommissioned_holder_id == "job-h1"
    assert cluster.list_nodes_of("pilot:a") == ["h2"]
    cluster.stop_agent("h1")
    cluster.elect_leader()
    assert list_node_names(cluster) == ["h2"]


@pytest.mark.parametrize("is_disconnect_seen", [False, True])
def test_next_holder_of_a_decommissioned_node_is_usable(is_disconnect_seen):
    cluster = PoolCluster()
    cluster.add_holders("h1")
    cluster.sync_pool(released_holder_ids=["job-h1"])
    epoch = cluster.agents.pop("h1").epoch
    if not is_disconnect_seen:
        cluster.elect_leader()
    cluster.add_holders("h1", job="next")
    cluster.sync_pool(released_holder_ids=["job-h1"], ended_holder_ids={"h1": "job-h1"})
    cluster.start_pilot("a", 1)
    assert cluster.list_nodes_of("pilot:a") == ["h1"]
    assert cluster.agents["h1"].epoch > epoch


def test_ended_holder_loses_its_rank():
    cluster = PoolCluster()
    cluster.add_holders("h1")
    job_id = cluster.submit_job(1, 100)
    cluster.stop_agent("h1")
    assert cluster.sync_pool(ended_holder_ids={"h1": "job-h1"}).nodes == []
    assert [rank.state for rank in cluster.get_run(job_id).ranks] == ["lost"]


def test_only_a_firm_holder_is_lent_until_its_end():
    cluster = PoolCluster(1)
    cluster.start_pilot("a", 1, max_nodes=3)
    end_time_s = cluster.now_s + 300
    cluster.add_holders("firm", lifetime_s=300, is_loan=True)
    cluster.add_holders("preemptible", lifetime_s=300, is_loan=True, is_firm=False)
    assert cluster.list_nodes_of("pilot:a") == ["n00", "firm", "preemptible"]
    [(name, return_time_s)] = cluster.get_loans().items()
    assert name == "firm" and end_time_s - 2 <= return_time_s <= math.ceil(end_time_s)
    assert cluster.agents["preemptible"].grant.end_by_s <= end_time_s + 0.1
    cluster.advance_time(290)
    assert "firm" in cluster.list_nodes_of("pilot:a")
    cluster.advance_time(11)
    assert cluster.list_decommissioned_nodes() == ["firm", "preemptible"]


def test_reserved_preemptible_node_is_not_lent():
    cluster = PoolCluster(2)
    cluster.submit_job(1, 100)
    cluster.start_pilot("a", 1, max_nodes=3, walltime_s=200)
    cluster.submit_job(4, 100)
    cluster.send_as_pilot("a", Renew(0.0, 1))
    cluster.add_holders("firm")
    cluster.add_holders("preemptible", is_firm=False)
    cluster.send_as_pilot("a", Renew(0.0, 3))
    cluster.advance_time(1)
    assert list(cluster.get_loans()) == ["firm"]


def test_remove_refuses_a_connected_or_owned_node():
    cluster = PoolCluster(2)
    job_id = cluster.submit_job(1, 100)
    [owned_name] = cluster.get_run(job_id).nodes
    selection = NodeSelection(nodes=[owned_name])
    with pytest.raises(ConflictError, match="connected agent"):
        cluster.scheduler.remove_nodes(selection, cluster.now_s)
    cluster.stop_agent(owned_name)
    with pytest.raises(ConflictError, match=f"owned by job:{job_id}"):
        cluster.scheduler.remove_nodes(selection, cluster.now_s)
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", job_id), cluster.now_s)
    assert cluster.scheduler.remove_nodes(selection, cluster.now_s) == [owned_name]
    assert cluster.scheduler.remove_nodes(selection, cluster.now_s) == []
    cluster.advance_time(0.1)
    cluster.elect_leader()
    assert list_node_names(cluster) == list(cluster.agents)


def test_later_bridge_replaces_the_earlier_one():
    cluster = PoolCluster()
    version = cluster.sync_pool().version
    cluster.sync_pool(bridge_id="later")
    with pytest.raises(ConflictError, match="replaced"):
        cluster.sync_pool(version=version)


@pytest.fixture
def cluster():
    """A pilot on one permanent node and three holders, and the request u1 for two nodes."""
    cluster = PoolCluster(1)
    cluster.add_holders("h1", "h2", "h3")
    cluster.start_pilot("a", 4)
    cluster.publish_costs("a", {"n00": 1, "h1": 50, "h2": 5, "h3": 9})
    cluster.request_urgent(2, is_batch_script=True)
    return cluster


@pytest.mark.parametrize("has_failovers", [False, True])
def test_transfer_is_granted_when_its_job_starts(cluster, has_failovers):
    def check_request(status, state):
        if has_failovers:
            cluster.elect_leader()
            cluster.publish_costs("a", {"n00": 1, "h1": 50, "h2": 5, "h3": 9})
        request = cluster.get_run("u1")
        assert (request.status, request.state) == (status, state)

    check_request("pending", "starting")
    assert len(cluster.list_nodes_of("pilot:a")) == 4
    cluster.report_job("held")
    [transfer] = cluster.report_job("held", job_id="78").transfers
    assert (transfer.job_id, transfer.nodes) == ("77", ["h2", "h3"])
    check_request("pending", "starting")
    assert (cluster.list_nodes_of("pilot:a"), cluster.list_decommissioned_nodes()) == (["n00", "h1"], [])
    cluster.sync_pool(released_holder_ids=["job-h2", "job-h3"])
    assert cluster.list_decommissioned_nodes() == ["h2", "h3"]
    for name in ("h2", "h3"):
        cluster.stop_agent(name)
    cluster.report_job("running")
    check_request("granted", "running")
    cluster.add_holders("h2", job="next")
    assert cluster.report_job("succeeded").transfers == []
    check_request("granted", "succeeded")
    assert (cluster.get_run("u1").nodes, cluster.get_run("u1").batch_job_id) == (["h2", "h3"], "77")
    assert cluster.list_decommissioned_nodes() == []


def test_maintenance_window_of_a_holder_is_left_to_the_batch_system(cluster):
    spec = MaintenanceSpec(name="m", nodes=["h1"], start_time=cluster.now_s + 1000, duration_s=100)
    with pytest.raises(InvalidInputError, match="belongs to the batch system"):
        cluster.scheduler.create_maintenance(spec, 0.0, cluster.now_s)


def test_transfer_is_charged_for_the_time_of_its_job(cluster):
    cluster.report_job("held")
    cluster.report_job("running")
    cluster.advance_time(30)
    cluster.report_job("succeeded")
    [charge] = [event.charge for event in cluster.view.list_events(None, 1000, None) if event.charge]
    assert (charge.node_s, charge.batch_job_id) == (pytest.approx(2 * 30, abs=1), "77")


@pytest.mark.parametrize("reason", [None, "sbatch: error: invalid account"])
def test_transfer_without_a_job_is_refused_and_kills_nothing(cluster, reason):
    if reason:
        cluster.report_job("refused", job_id=None, reason=reason)
    else:
        cluster.advance_time(59)
    request = cluster.get_run("u1")
    assert (request.status, request.reclaimed_node_counts) == ("refused", {})
    assert (reason or "not submitted in time") in request.reason


@pytest.mark.parametrize(
    ("job_state", "status"), [("refused", "refused"), ("failed", "granted"), ("unknown", "unavailable")]
)
def test_only_the_bridge_decides_a_committed_transfer(cluster, job_state, status):
    cluster.report_job("held")
    cluster.advance_time(100)
    assert (cluster.get_run("u1").status, cluster.list_decommissioned_nodes()) == ("pending", ["h2", "h3"])
    cluster.report_job(job_state)
    assert cluster.get_run("u1").status == status


def test_release_of_a_transfer_waits_for_the_end_of_its_job(cluster):
    cluster.report_job("held")
    cluster.report_job("running")
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("urgent", "u1"), cluster.now_s)
    assert (cluster.sync_pool().transfers[0].is_cancelled, cluster.get_run("u1").state) == (True, "running")
    cluster.report_job("failed")
    assert cluster.get_run("u1").state == "cancelled"


@pytest.mark.parametrize("state", ["failed", "succeeded"])
def test_release_does_not_hide_an_earlier_end_of_the_job(cluster, state):
    cluster.report_job("held")
    cluster.report_job("running")
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("urgent", "u1"), cluster.now_s)
    cluster.report_job(state, has_ended_before_cancellation=True)
    assert cluster.get_run("u1").state == state


def test_batch_script_needs_an_urgent_partition_and_time():
    with pytest.raises(InvalidInputError, match="urgent_partition"):
        Cluster(1).request_urgent(1, is_batch_script=True)
    with pytest.raises(InvalidInputError, match="deadline_s=9"):
        PoolCluster(1).request_urgent(1, is_batch_script=True, deadline_s=9)


def test_job_that_outlasts_every_holder_needs_permanent_nodes():
    cluster = PoolCluster(1)
    with pytest.raises(InvalidInputError, match="holder_time_limit_s=14400"):
        cluster.submit_job(2, POOL.holder_time_limit_s)
    assert cluster.get_run(cluster.submit_job(1, POOL.holder_time_limit_s)).state == "running"


def test_hello_of_a_dead_holder_ends_no_command_of_its_successor():
    cluster = PoolCluster()
    cluster.add_holders("h1")
    dead_agent = cluster.agents["h1"]
    cluster.stop_agent("h1")
    cluster.add_holders("h1", job="next")
    job_id = cluster.submit_job(1, 100)
    cluster.agents["h1"], dead_agent.is_muted, dead_agent.boot_id = dead_agent, True, "dead"
    cluster.elect_leader()
    cluster.stop_agent("h1")
    cluster.sync_pool(ended_holder_ids={"h1": "job-h1"})
    assert cluster.get_run(job_id).state == "running"


@pytest.mark.parametrize("has_failovers", [False, True])
@pytest.mark.parametrize("cause", ["drain", "drain_while_leaving", "fault"])
def test_drain_outlasts_the_holder(cause, has_failovers):
    cluster = PoolCluster(1)
    cluster.add_holders("h1")
    selection = NodeSelection(nodes=["h1"], reason="memory errors")
    if cause == "fault":
        cluster.start_pilot("a", 2, min_nodes=0)
        epochs = {grant.node: grant.epoch for grant in cluster.allocations["a"].nodes if grant.node == "h1"}
        cluster.send_as_pilot("a", Release(epochs, "faulty", "memory errors"))
    elif cause == "drain":
        cluster.scheduler.drain_nodes(selection, cluster.now_s)
    cluster.sync_pool(released_holder_ids=["job-h1"])
    if cause == "drain_while_leaving":
        cluster.scheduler.drain_nodes(selection, cluster.now_s)
    cluster.stop_agent("h1")
    if has_failovers:
        cluster.elect_leader()
    assert cluster.sync_pool(ended_holder_ids={"h1": "job-h1"}).nodes == []
    cluster.add_holders("h1", job="next")
    [node] = [node for node in cluster.view.list_nodes() if node.name == "h1"]
    assert node.state == "drained" and "memory errors" in node.reason
    cluster.advance_time(cluster.scheduler.ledger.policy.fault_exclusion_s)
    assert cluster.scheduler.ledger.nodes["h1"].is_usable == (cause == "fault")


def test_resumed_node_without_a_holder_is_removed():
    cluster = PoolCluster()
    cluster.add_holders("h1")
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["h1"]), cluster.now_s)
    cluster.stop_agent("h1")
    cluster.sync_pool(ended_holder_ids={"h1": "job-h1"})
    cluster.scheduler.resume_nodes(NodeSelection(nodes=["h1"]), cluster.now_s)
    assert [node.state for node in cluster.sync_pool().nodes] == ["unreachable"]
    cluster.sync_pool(ended_holder_ids={"h1": "job-h1"})
    assert list_node_names(cluster) == []


@pytest.mark.parametrize("has_idle_pilot", [False, True])
@pytest.mark.parametrize("booking", ["reservation", "start_after"])
def test_booked_nodes_are_no_surplus(booking, has_idle_pilot):
    cluster = PoolCluster()
    cluster.add_holders("h1", "h2", "h3")
    if has_idle_pilot:
        cluster.start_pilot("a", 3, min_nodes=0, demand=0)
    if booking == "reservation":
        spec = ReservationSpec(name="shift", user="user", nodes=2, start_time=cluster.now_s, duration_s=1000)
        cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    else:
        cluster.request_urgent(2, start_after_s=500, deadline_s=560)
    state = cluster.sync_pool()
    assert ([node.state for node in state.nodes].count("surplus"), state.missing_node_count) == (1, 0)
    if booking == "reservation":
        cluster.request_urgent(2)
        cluster.advance_time(1)
        state = cluster.sync_pool()
        assert ([node.state for node in state.nodes].count("surplus"), state.missing_node_count) == (1, 0)


@pytest.mark.parametrize(
    ("requirements", "expected_nodes"),
    [({"excluded_nodes": ["h2"]}, ["h1", "h3"]), ({"excluded_nodes": ["h1", "h2"]}, None)],
)
def test_transfer_gets_only_nodes_that_suit_its_job(cluster, requirements, expected_nodes):
    cluster.report_job("held", requirements=ScriptRequirements(**requirements))
    cluster.advance_time(1)
    assert [sorted(t.nodes) for t in cluster.sync_pool().transfers] == (
        [expected_nodes] if expected_nodes else []
    )
    assert len(cluster.list_nodes_of("pilot:a")) == (2 if expected_nodes else 4)


def test_transfer_lists_its_candidates_and_then_its_deadline_on_each_clock(cluster):
    cluster.add_holders("h4", kernel_boot_id="boot4")
    assert cluster.sync_pool().transfers[0].candidate_nodes == ["h4", "h1", "h2", "h3"]
    build_report = cluster.agents["h4"].build_report
    cluster.agents["h4"].build_report = lambda now_s: replace(build_report(now_s), clock_s=now_s + 100)
    cluster.report_job("held")
    cluster.advance_time(2)
    [transfer] = cluster.sync_pool().transfers
    assert (transfer.candidate_nodes, sorted(transfer.start_limits)) == ([], ["h2", "h4"])
    boot_id, time_s = transfer.start_limits["h4"]
    assert boot_id == "boot4" and -0.5 < time_s - (cluster.now_s + transfer.remaining_s + 100) <= 0


def test_transfer_key_is_not_repeated_after_a_restore(cluster):
    [before] = cluster.sync_pool().transfers
    cluster.scheduler.ledger.runs["urgent:u1"].record.generation_base += 2**40
    assert cluster.sync_pool().transfers[0].key != before.key


def test_transfer_waits_for_unsaved_results_until_its_deadline_is_near(cluster):
    build_report = cluster.agents["h2"].build_report
    cluster.agents["h2"].build_report = lambda now_s: replace(build_report(now_s), has_unsaved_results=True)
    cluster.report_job("held")
    cluster.advance_time(1)
    [transfer] = cluster.sync_pool().transfers
    assert (transfer.nodes, transfer.has_unsaved_results) == (["h2", "h3"], True)
    cluster.advance_time(transfer.remaining_s - POOL.transfer_margin_s / 2)
    assert not cluster.sync_pool().transfers[0].has_unsaved_results


def test_holders_time_limit_does_not_let_a_later_grant_shorten_the_first():
    cluster = PoolCluster()
    cluster.add_holders("h1", lifetime_s=1000)
    cluster.start_pilot("a", 1, walltime_s=5000)
    grant = cluster.agents["h1"].grant
    assert grant.end_by_s < cluster.now_s + 1000
    assert not grant.replaces_end
