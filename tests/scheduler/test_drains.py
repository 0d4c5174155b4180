"""Drains that meet a notice period or a failing health hook."""

from nodelease.protocol.resources import NodeSelection
from tests.scheduler.harness import Cluster


def test_drain_shortens_the_notice_of_a_stopped_pilot():
    cluster = Cluster(1)
    pilot, agent = cluster.start_pilot("a", 1, notice_s=7200), cluster.agents["n00"]
    messages, apply_message = [], agent.apply_message
    agent.apply_message = lambda message: (messages.append(message), apply_message(message))
    agent.has_unkillable_process = True
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.advance_time(5)
    drain_time_s = cluster.now_s
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"], grace_s=2), drain_time_s)
    cluster.advance_time(1)
    kill_times_s = [message.kill_at_s for message in messages if hasattr(message, "kill_at_s")]
    assert kill_times_s[0] > drain_time_s + 7000
    assert kill_times_s[-1] <= drain_time_s + 2


def test_resumed_node_whose_health_hook_fails_gets_no_owner():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    agent, selection = cluster.agents["n00"], NodeSelection(nodes=["n00"], grace_s=0)
    cluster.scheduler.drain_nodes(selection, cluster.now_s)
    cluster.advance_time(5)
    report = agent.build_report(cluster.now_s)
    report.health_error = "hook 'disk' exited with code 1"
    cluster.scheduler.handle_agent_message("n00", report, cluster.now_s)
    agent.is_muted = True  # No further report drains it again.
    cluster.scheduler.resume_nodes(selection, cluster.now_s)
    cluster.advance_time(5)
    node = cluster.view.find_node("n00")
    assert (node.state, node.owner, node.reason) == ("drained", None, report.health_error)
