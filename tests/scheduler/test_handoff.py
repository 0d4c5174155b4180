import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import Propose, Release
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.resources import JobSpec, NodeSelection, PilotResize
from tests.scheduler.harness import COMMAND, TIMEOUTS, Cluster, ModelAgent


@pytest.fixture
def cluster():
    """Pilot a has n00-n03 and pilot b has n04-n05."""
    cluster = Cluster(6)
    cluster.start_pilot("a", 4, notice_s=1)
    cluster.start_pilot("b", 2, notice_s=1)
    return cluster


def publish_late_ends(cluster):
    """Make n00 the cheapest node, if the scheduler waits 10 s: its task ends before the signal."""
    cluster.publish_costs("a", dict.fromkeys(["n00", "n01", "n02", "n03"], 100), {"n00": 8.9})
    cluster.publish_costs("b", dict.fromkeys(["n04", "n05"], 100))


def test_request_takes_the_cheapest_nodes_and_returns_them(cluster):
    cluster.publish_costs("a", {"n00": 50, "n01": 2, "n02": 40, "n03": 30})
    cluster.publish_costs("b", {"n04": 60, "n05": 1})
    request_id = cluster.request_urgent(2)
    request = cluster.get_run(request_id)
    assert (request.status, request.nodes) == ("granted", ["n01", "n05"])
    assert request.estimated_waste_slot_s == pytest.approx(3)
    assert cluster.list_nodes_of(f"urgent:{request_id}") == ["n01", "n05"]
    cluster.finish_run(request_id)
    assert cluster.get_run(request_id).state == "succeeded"
    assert cluster.list_nodes_of("pilot:a") == ["n00", "n01", "n02", "n03"]
    assert cluster.list_nodes_of("pilot:b") == ["n04", "n05"]


def test_free_nodes_go_before_pilots_nodes():
    cluster = Cluster(4)
    cluster.start_pilot("a", 2)
    assert cluster.get_run(cluster.request_urgent(2)).nodes == ["n02", "n03"]


@pytest.mark.parametrize(("min_nodes", "status", "node_count"), [(None, "refused", 0), (3, "granted", 3)])
def test_pilot_minimum_limits_a_request(min_nodes, status, node_count):
    cluster = Cluster(5)
    cluster.start_pilot("a", 5, min_nodes=2)
    request = cluster.get_run(cluster.request_urgent(4, min_nodes=min_nodes, is_immediate=True))
    assert (request.status, request.secured_node_count) == (status, 3)
    assert len(cluster.list_nodes_of("pilot:a")) == 5 - node_count


def test_request_waits_for_a_walltime_that_ends_before_its_deadline():
    cluster = Cluster(2)
    cluster.submit_job(2, walltime_s=20)
    request_id = cluster.request_urgent(2, deadline_s=30)
    assert cluster.get_run(cluster.request_urgent(1, deadline_s=30, is_immediate=True)).status == "refused"
    cluster.advance_time(19)
    assert cluster.get_run(request_id).status == "pending"
    cluster.advance_time(1)
    assert cluster.get_run(request_id).status == "granted"


@pytest.mark.parametrize(
    ("fault", "delay_s", "node_state"),
    [("is_muted_from_revoke", 44.0625, "draining"), ("has_unkillable_process", 44.0625, "draining")],
)
def test_node_that_is_not_clean_gets_a_substitute_and_rejoins(cluster, fault, delay_s, node_state):
    """A node that is being emptied has three quarters of the time until the cutoff."""
    setattr(cluster.agents["n00"], fault, True)
    request_id = cluster.request_urgent(2)
    cluster.advance_time(delay_s - 0.05)
    assert cluster.get_run(request_id).status == "pending"
    assert "n02" in cluster.list_nodes_of("pilot:a")
    cluster.advance_time(0.1)
    assert cluster.get_run(request_id).nodes == ["n01", "n02"]
    assert cluster.view.list_nodes()[0].state == node_state
    setattr(cluster.agents["n00"], fault, False)
    cluster.agents["n00"].is_muted = False
    cluster.connect_agent("n00")
    cluster.advance_time(0.1)
    assert "n00" in cluster.list_nodes_of("pilot:a")


def test_silent_substitute_costs_no_second_timeout():
    cluster = Cluster(12)
    cluster.start_pilot("a", 12)
    cluster.publish_costs("a", {name: index + 1 for index, name in enumerate(cluster.agents)})
    for name in ("n00", "n01", "n02", "n06"):
        cluster.agents[name].is_muted = True
    request_id = cluster.request_urgent(6)
    cluster.advance_time(0.8)
    assert cluster.get_run(request_id).nodes == ["n03", "n04", "n05", "n07", "n08", "n09"]


@pytest.mark.parametrize(
    ("fault", "failed_count", "proof_delay_s", "expected_start_s"),
    [
        ("is_muted", 2, 0.0, 0.01),
        ("is_muted", 2, 0.4, 0.4),  # It does not add to the delay of the others.
        ("is_muted", 9, 0.0, 0.25),  # The cause may be overload.
        ("has_unkillable_process", 2, 0.0, 44.0625),  # Its agent has answered.
    ],
)
def test_only_a_small_silent_minority_gets_early_substitutes(
    fault, failed_count, proof_delay_s, expected_start_s
):
    cluster = Cluster(20)
    cluster.start_pilot("a", 20)
    cluster.publish_costs("a", {name: index + 1 for index, name in enumerate(cluster.agents)})
    for agent in list(cluster.agents.values())[:failed_count]:
        setattr(agent, fault, True)
    cluster.agents["n09"].has_unkillable_process = True
    request_id = cluster.request_urgent(10)
    cluster.advance_time(proof_delay_s)
    cluster.agents["n09"].has_unkillable_process = False
    cluster.send_report("n09")
    cluster.advance_time(50)
    assert cluster.get_run(request_id).timeline["started"] == pytest.approx(expected_start_s)


def test_request_without_substitutes_is_refused_before_its_deadline(cluster):
    cluster.agents["n00"].is_muted = True
    request_id = cluster.request_urgent(6, deadline_s=20)
    cluster.advance_time(19.5)
    request = cluster.get_run(request_id)
    assert (request.status, request.secured_node_count) == ("refused", 5)
    assert cluster.list_nodes_of("pilot:b") == ["n04", "n05"]


def test_scheduler_waits_only_when_that_saves_work(cluster):
    publish_late_ends(cluster)
    request_id = cluster.request_urgent(1, deadline_s=120, grace_s=20)
    [grant] = [grant for grant in cluster.allocations["a"].nodes if grant.reclaim_time_s]
    assert (grant.node, grant.reclaim_time_s) == ("n00", cluster.now_s + 10)
    # It does not wait behind the first.
    assert cluster.get_run(cluster.request_urgent(1)).status == "granted"
    cluster.send_as_pilot("a", Release({"n00": grant.epoch}, "drained"))
    cluster.advance_time(0)
    assert cluster.get_run(request_id).nodes == ["n00"]


def test_pilot_can_propose_another_node_but_cannot_delay(cluster):
    publish_late_ends(cluster)
    request_id = cluster.request_urgent(1, deadline_s=120, grace_s=20)
    cluster.send_as_pilot("a", Propose({"n00": "n04"}))  # Not its own node.
    cluster.send_as_pilot("a", Propose({"n00": "n02"}))
    cluster.advance_time(10)
    assert cluster.get_run(request_id).nodes == ["n02"]
    assert cluster.list_nodes_of("pilot:a") == ["n00", "n01", "n03"]


def test_new_leader_resumes_the_intent_with_the_first_deadline(cluster):
    publish_late_ends(cluster)
    request_id = cluster.request_urgent(1, deadline_s=120, grace_s=20)
    deadline_time = cluster.get_run(request_id).deadline_time
    cluster.elect_leader()
    cluster.request_urgent(1, id=request_id, deadline_s=120, grace_s=20)
    cluster.advance_time(10)
    request = cluster.get_run(request_id)
    assert (request.nodes, request.deadline_time) == (["n00"], deadline_time)
    with pytest.raises(ConflictError, match=request_id):
        cluster.request_urgent(2, id=request_id)


def test_deadline_from_an_earlier_term_has_a_margin_for_lost_cluster_time(cluster):
    sent_time_s = cluster.now_s
    cluster.advance_time(4.6)
    cluster.elect_leader()
    request_id = cluster.request_urgent(1, deadline_s=5, grace_s=0, sent_cluster_time_s=sent_time_s)
    assert cluster.get_run(request_id).status == "refused"
    request_id = cluster.request_urgent(1, deadline_s=0.4, grace_s=0)
    assert cluster.get_run(request_id).status == "granted"


def test_open_request_is_refused_after_an_outage_of_unverified_duration(cluster):
    open_id = cluster.request_urgent(1, deadline_s=60, start_after_s=30)
    for _ in range(2):
        cluster.elect_leader(clock_id=2)
        assert "no two clocks agree" in cluster.get_run(open_id).reason
    assert cluster.get_run(open_id).status == "refused"
    sent_during_outage = cluster.request_urgent(1, grace_s=0, sent_cluster_time_s=cluster.now_s - 1)
    assert cluster.get_run(sent_during_outage).status == "granted"


def test_request_that_arrives_after_its_deadline_kills_nothing(cluster):
    request_id = cluster.request_urgent(1, deadline_s=5, sent_cluster_time_s=cluster.now_s - 6)
    assert cluster.get_run(request_id).status == "refused"
    assert all(len(agent.revocations) == 1 for agent in cluster.agents.values())


def test_restarted_agent_fails_its_rank(cluster):
    request_id = cluster.request_urgent(1)
    [name] = cluster.get_run(request_id).nodes
    cluster.agents[name] = ModelAgent("boot2")
    cluster.connect_agent(name)
    cluster.advance_time(0.1)
    request = cluster.get_run(request_id)
    assert (request.status, request.state, request.ranks[0].state) == ("granted", "failed", "lost")
    assert name in cluster.list_nodes_of("pilot:a")


def test_resize_shrinks_and_grows_a_pilot(cluster):
    pilot = cluster.scheduler.get_pilot("a")
    for node_count in (1, 3):
        cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=node_count), cluster.now_s)
        cluster.advance_time(2)
        assert len(cluster.list_nodes_of("pilot:a")) == node_count
    with pytest.raises(InvalidInputError, match="min_nodes=4 is greater than nodes=3"):
        cluster.scheduler.resize_pilot(pilot, PilotResize(min_nodes=4), cluster.now_s)


def test_drained_node_goes_to_nobody_until_it_is_resumed(cluster):
    selection = NodeSelection(nodes=["n04"], grace_s=0)
    cluster.scheduler.drain_nodes(selection, cluster.now_s)
    cluster.advance_time(1)
    assert cluster.list_nodes_of("pilot:b") == ["n05"]
    assert cluster.get_run(cluster.request_urgent(6)).secured_node_count == 5
    cluster.scheduler.resume_nodes(selection, cluster.now_s)
    cluster.advance_time(1)
    assert cluster.list_nodes_of("pilot:b") == ["n04", "n05"]


def test_resumed_event_omits_a_node_whose_health_hook_still_fails(cluster):
    report = replace(cluster.agents["n04"].build_report(cluster.now_s), health_error="hook 'disk' has failed")
    cluster.scheduler.handle_agent_message("n04", report, cluster.now_s)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n05"]), cluster.now_s)
    for names in (["n04"], ["n04", "n05"]):
        cluster.scheduler.resume_nodes(NodeSelection(nodes=names), cluster.now_s)
    ledger = cluster.scheduler.ledger
    assert ledger.nodes["n04"].drain is not None
    assert [len(event.nodes) for event in ledger.events if event.kind == "resumed"] == [1]


@pytest.mark.parametrize(("silence_s", "expected_status"), [(13, "granted"), (61, "refused")])
def test_refusal_waits_only_for_recently_lost_nodes(cluster, silence_s, expected_status):
    for name in cluster.agents:
        cluster.scheduler.handle_agent_disconnect(name, cluster.now_s)
    cluster.advance_time(silence_s)
    request_id = cluster.request_urgent(2, deadline_s=30)
    cluster.advance_time(5)
    for name in cluster.agents:
        cluster.connect_agent(name)
    cluster.advance_time(1)
    assert cluster.get_run(request_id).status == expected_status


def test_command_that_exceeds_a_commit_is_rejected(cluster):
    spec = JobSpec(id="large", nodes=1, walltime_s=1, command=replace(COMMAND, argv=("x" * 2**20,)))
    with pytest.raises(InvalidInputError, match="MAX_COMMAND_BYTES"):
        cluster.scheduler.submit_job(spec, "user", cluster.now_s)


@pytest.mark.parametrize("node_count", [1, 4])
def test_starting_pilot_gets_the_size_of_a_resize(node_count):
    cluster = Cluster(6)
    cluster.start_pilot("a", 1, max_nodes=6, notice_s=1)
    cluster.advance_time(1)
    nodes = cluster.list_nodes_of("pilot:a")
    cluster.publish_costs("a", dict.fromkeys(nodes, 100), dict.fromkeys(nodes, 10))
    pilot = cluster.start_pilot("b", 3)
    assert pilot.record.state == "starting"
    cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=node_count), cluster.now_s)
    cluster.advance_time(60)
    grants = [event for event in cluster.view.list_events(None, 100, None) if event.kind == "granted"]
    assert (grants[-1].owner, len(grants[-1].nodes)) == ("pilot:b", node_count)
    assert len(cluster.list_nodes_of("pilot:b")) == node_count


OUTAGE_TIMEOUTS = replace(TIMEOUTS, node_timeout_s=15, pilot_lease_s=60, outage_limit_s=60)


@pytest.mark.parametrize(
    ("has_reported_start", "silence_s", "expected_state"),
    [(True, 59, "running"), (True, 60, "lost"), (False, 59, "starting"), (False, 61, "lost")],
)
def test_silent_rank_is_lost_only_when_no_report_can_be_in_transit(
    has_reported_start, silence_s, expected_state, monkeypatch
):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", OUTAGE_TIMEOUTS)
    cluster = Cluster(1)
    [agent] = cluster.agents.values()
    run_id = cluster.request_urgent(1, deadline_s=30, walltime_s=5, start_after_s=1.0)
    cluster.advance_time(1.5 if has_reported_start else 0.5)
    agent.is_muted, agent.is_muted_from_grant = has_reported_start, True
    cluster.advance_time(silence_s)
    run = cluster.get_run(run_id)
    assert [rank.state for rank in run.ranks] == [expected_state]
    assert ("started" in run.timeline) == has_reported_start


def test_grant_that_is_delayed_beyond_its_walltime_still_starts_the_command():
    cluster = Cluster(1)
    [(name, agent)] = cluster.agents.items()
    run_id = cluster.request_urgent(1, deadline_s=30, walltime_s=5, start_after_s=1.0)
    deadline_time_s = cluster.scheduler.get_run("urgent", run_id).deadline_time_s
    cluster.advance_time(0.5)
    agent.is_muted_from_grant = True
    cluster.advance_time(20)
    grant = cluster.build_terms(name)
    assert grant.rank_command.start_by_s == pytest.approx(deadline_time_s - 0.5, abs=0.01)


def test_walltime_counts_from_a_late_start_also_after_an_extension(monkeypatch):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", OUTAGE_TIMEOUTS)
    cluster = Cluster(2)
    request_id = cluster.request_urgent(2, walltime_s=5, grace_s=0)
    run = cluster.scheduler.get_run("urgent", request_id)
    name = run.record.nodes[0]
    report = cluster.agents[name].build_report(cluster.now_s)
    report.start_delay_s = 4.0
    for walltime_s in (5, 7):
        cluster.scheduler.extend_run(run, walltime_s, cluster.now_s)
        cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
        expected_end_time_s = pytest.approx(run.record.start_time_s + 4.5 + walltime_s)
        assert [node.end_time_s for node in run.nodes.values()] == 2 * [expected_end_time_s]
        assert run.record.end_time_s == expected_end_time_s
    for agent in cluster.agents.values():
        agent.is_muted = True
    cluster.advance_time(OUTAGE_TIMEOUTS.outage_limit_s - 1)
    assert run.record.state == "running"
    cluster.advance_time(1)
    assert run.record.state == "failed"
