"""Slow agents and a slow leader cause no quarantine, no substitute and no repeated Grant."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.node import Grant, Probe
from nodelease.scheduler import planner
from nodelease.scheduler.planning.results import Scope
from tests.scheduler.harness import Cluster
from tests.scheduler.test_program_check import create_cluster, list_reclaimed_names, submit_request


def delay_agents(cluster, get_delay_s):
    """Return the list of the messages that the agents are sent from now on."""
    deliver, messages = cluster._deliver_to_agent, []

    def deliver_later(name, message):
        messages.append(message)
        time_s = cluster.now_s + get_delay_s(name)
        cluster.scheduler.ledger.timers.set(f"delay/{len(messages)}", time_s, lambda: deliver(name, message))

    cluster._deliver_to_agent = deliver_later
    return messages


def list_quarantines(cluster):
    return [event for event in cluster.scheduler.ledger.events if event.kind == "quarantined"]


@pytest.mark.parametrize("nodes", [1, 20, 59])
@pytest.mark.parametrize("slow_stride", [1, 12])
def test_slow_agents_empty_no_node_for_nobody(slow_stride, nodes):
    cluster = create_cluster(60, 60)
    delay_agents(cluster, lambda name: 0.001 if int(name[1:]) % slow_stride else 2.0)
    run = submit_request(cluster, nodes, deadline_s=30)
    cluster.advance_time(20)
    assert cluster.get_run("u").status == "granted"
    assert (list_reclaimed_names(cluster), list_quarantines(cluster)) == (run.record.nodes, [])


def test_victims_that_become_slow_after_their_answer_get_no_substitutes():
    cluster = create_cluster(60, 60)
    delay_agents(cluster, lambda name: 3.0 if name < "n05" and list_reclaimed_names(cluster) else 0.001)
    run = submit_request(cluster, 30, deadline_s=30)
    cluster.advance_time(20)
    assert cluster.get_run("u").status == "granted"
    assert (list_reclaimed_names(cluster), list_quarantines(cluster)) == (run.record.nodes, [])


def test_known_round_trip_delays_the_question_to_other_nodes():
    cluster = create_cluster(60, 60)
    messages = delay_agents(cluster, lambda _: 0.2)
    submit_request(cluster, 20, id="u1")
    cluster.advance_time(2)
    messages.clear()
    submit_request(cluster, 1, id="u2")
    cluster.advance_time(2)
    assert sum(isinstance(m, Probe) and m.program_query is not None for m in messages) == 1


def test_late_leader_reads_the_answers_before_it_skips_a_node():
    cluster = create_cluster()
    cluster.agents["n00"].is_muted = True
    run = submit_request(cluster, 1)
    cluster.advance_time(0.001)
    cluster.now_s += 0.5  # The leader gets no CPU, and its timer then precedes the answer.
    cluster.advance_time(0)
    cluster.agents["n00"].is_muted = False
    cluster._deliver_to_agent("n00", Probe(run.program_check.query))
    cluster.advance_time(0)
    assert run.record.nodes == ["n00"]


@pytest.mark.parametrize("fault", ["is_muted", "is_unreachable"])
def test_request_for_all_nodes_with_a_silent_one_is_refused_before_any_kill(fault):
    cluster = create_cluster()
    setattr(cluster.agents["n13"], fault, True)
    submit_request(cluster, 20)
    cluster.advance_time(5)
    assert (cluster.get_run("u").status, list_reclaimed_names(cluster)) == ("refused", [])


@pytest.mark.parametrize("gap_s", [0.0, 0.03, 0.06, 0.09, 0.2])
def test_request_for_nearly_all_nodes_is_granted_while_the_pilot_regrows(gap_s):
    cluster = create_cluster(60, 60)
    submit_request(cluster, 59, id="u1")
    cluster.advance_time(1)
    delay_agents(cluster, lambda name: 0.002 * int(name[1:]))
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("urgent", "u1"), cluster.now_s)
    cluster.advance_time(gap_s)
    cluster.scheduler.ledger.events.clear()
    run = submit_request(cluster, 59, id="u2")
    cluster.advance_time(5)
    assert cluster.get_run("u2").status == "granted"
    assert set(list_reclaimed_names(cluster)) <= set(run.record.nodes)


def test_late_starts_change_the_end_time_once():
    cluster = Cluster(10)
    for agent in cluster.agents.values():
        agent.is_muted_from_grant = True
    run = submit_request(cluster, 10, deadline_s=60)
    cluster.advance_time(0)
    messages = delay_agents(cluster, lambda _: 0.0)
    for node in run.nodes.values():
        cluster.advance_time(1)
        report = replace(cluster.agents[node.name].build_report(cluster.now_s), state="owned")
        report.epoch, report.version, report.is_started = node.state.epoch, node.state.version, True
        report.start_delay_s = cluster.now_s - run.record.start_time_s
        cluster.scheduler.handle_agent_message(node.name, report, cluster.now_s)
    cluster.advance_time(0)
    assert run.record.end_time_s >= cluster.now_s + 60
    assert sum(isinstance(message, Grant) for message in messages) == 10


def test_burst_has_one_plan_and_the_earliest_deadlines_win(monkeypatch):
    cluster, scopes, compute_plan = create_cluster(), [], planner.compute_plan
    monkeypatch.setattr(planner, "compute_plan", lambda *args: scopes.append(args[1]) or compute_plan(*args))
    runs = [submit_request(cluster, 1, id=f"u{index}", deadline_s=40 - index) for index in range(30)]
    while not any(run.record.nodes for run in runs):
        assert cluster._run_step()
    assert [bool(run.record.nodes) for run in runs] == [False] * 10 + [True] * 20
    assert scopes == [Scope.URGENT]
