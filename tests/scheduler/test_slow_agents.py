"""Agents that lack CPU time answer and acknowledge late. With a distant deadline, none gets a substitute."""

import functools
import random

import pytest

from nodelease.protocol.node import Probe, ProbeUnacknowledged
from tests.scheduler.harness import Cluster


class SlowCluster(Cluster):
    """Each agent reads its messages in order. Its kernel acknowledges one by `max_ack_delay_s`."""

    def __init__(self, node_count, max_ack_delay_s):
        self.draw_delay_s, self._max_ack_delay_s, self._read_times_s = None, max_ack_delay_s, {}
        super().__init__(node_count)

    def _call_at(self, time_s, function, *arguments):
        callback = functools.partial(function, *arguments)
        self.scheduler.ledger.timers.set(f"agent/{next(self._ids)}", time_s, callback)

    def _deliver_to_agent(self, name, message):
        if self.draw_delay_s is None:
            super()._deliver_to_agent(name, message)
            return
        previous_time_s = self._read_times_s.get(name, 0.0)
        if isinstance(message, Probe) and message.is_conditional:
            if previous_time_s <= self.now_s:
                return
            message = Probe(None, message.nonce, message.ack_timeout_s)
        time_s = self._read_times_s[name] = max(self.now_s + self.draw_delay_s(), previous_time_s + 1e-6)
        ack_delay_s = min(time_s - self.now_s, self._max_ack_delay_s)
        if isinstance(message, Probe) and 0 < message.ack_timeout_s < ack_delay_s:
            self._call_at(self.now_s + message.ack_timeout_s, self._report_missing_ack, name, message.nonce)
        self._call_at(time_s, super()._deliver_to_agent, name, message)

    def _report_missing_ack(self, name, nonce):
        self.scheduler.handle_agent_message(name, ProbeUnacknowledged(nonce), self.now_s)


def list_needlessly_emptied_nodes(seed, node_counts, max_delay_s, max_ack_delay_s, check_program):
    node_count, request_node_count = node_counts
    cluster, generator = SlowCluster(node_count, max_ack_delay_s), random.Random(seed)
    cluster.start_pilot("a", node_count)
    cluster.publish_costs("a", {name: generator.uniform(1, 100) for name in cluster.agents})
    epochs = {name: agent.epoch for name, agent in cluster.agents.items()}
    cluster.draw_delay_s = lambda: max_delay_s * generator.random() ** 6  # Most answers are quick.
    request_id = cluster.request_urgent(request_node_count, check_program=check_program)
    cluster.advance_time(20)
    run = cluster.get_run(request_id)
    assert run.status == "granted"
    emptied_names = {name for name, agent in cluster.agents.items() if agent.epoch > epochs[name]}
    return sorted(emptied_names.difference(run.nodes))


@pytest.mark.parametrize(
    ("node_counts", "max_delay_s", "max_ack_delay_s", "check_program"),
    [
        pytest.param((40, 12), 1.0, 0.04, True, id="late_first_answer_and_second_lookup"),
        pytest.param((40, 12), 0.3, 0.19, False, id="delayed_acknowledgement_of_a_clean_victim"),
        pytest.param((40, 12), 0.3, 0.1, False, id="probe_of_an_earlier_question"),
        pytest.param((40, 12), 3.0, 0.19, False, id="isolation_check_outlasts_the_stall_timeout"),
        pytest.param((5, 4), 0.4, 0.1, False, id="test_of_an_overdue_node_that_then_answers"),
    ],
)
def test_slow_agents_cause_no_kill_without_a_recipient(
    node_counts, max_delay_s, max_ack_delay_s, check_program
):
    results = {
        seed: list_needlessly_emptied_nodes(seed, node_counts, max_delay_s, max_ack_delay_s, check_program)
        for seed in range(20)
    }
    assert {seed: names for seed, names in results.items() if names} == {}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the acknowledgement timeouts do not grow")
def test_request_is_granted_although_many_acknowledgements_are_late():
    cluster, generator = SlowCluster(16, max_ack_delay_s=0.1), random.Random(0)
    cluster.start_pilot("a", 16)
    cluster.draw_delay_s = lambda: generator.random() ** 6
    request_id = cluster.request_urgent(14, deadline_s=20)
    cluster.advance_time(20)
    assert cluster.get_run(request_id).status == "granted"
