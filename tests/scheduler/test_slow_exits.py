"""Requests and jobs whose nodes need several seconds to become empty after SIGKILL."""

import math

from nodelease.protocol.node import Revoke
from tests.scheduler.harness import Cluster, ModelAgent

REPORT_INTERVAL_S = 0.25


class SlowExitAgent(ModelAgent):
    """After each Revoke of a grant, it is not empty until `exit_duration_s` after the SIGKILL."""

    exit_duration_s = 0.0
    empty_time_s = -math.inf
    killed_grant_count = 0

    def apply_message(self, message):
        if isinstance(message, Revoke) and message.epoch > self.epoch and self.grant:
            self.empty_time_s = message.kill_at_s + self.exit_duration_s
            self.killed_grant_count += 1
        super().apply_message(message)

    def build_report(self, now_s):
        self.has_unkillable_process = now_s < self.empty_time_s
        return super().build_report(now_s)


class SlowExitCluster(Cluster):
    def __init__(self, exit_durations_s, **policy):
        super().__init__(0, **policy)
        for index, duration_s in enumerate(exit_durations_s):
            agent = self.agents[f"n{index:02d}"] = SlowExitAgent("boot1")
            agent.exit_duration_s = duration_s
        self.elect_leader()

    def run_for(self, duration_s):
        for _ in range(round(duration_s / REPORT_INTERVAL_S)):
            for name in self.agents:
                self.send_report(name)
            self.advance_time(REPORT_INTERVAL_S)

    def count_killed_grants(self):
        return sum(agent.killed_grant_count for agent in self.agents.values())


def test_request_is_granted_while_the_victims_of_another_exit():
    cluster = SlowExitCluster([6] * 12)
    cluster.start_pilot("a", 12)
    first_id = cluster.request_urgent(3, deadline_s=120, walltime_s=900)
    cluster.run_for(4)
    second_id = cluster.request_urgent(8, deadline_s=120, walltime_s=900)
    cluster.run_for(10)
    assert [cluster.get_run(run_id).status for run_id in (first_id, second_id)] == ["granted", "granted"]
    assert cluster.count_killed_grants() == 11


def test_job_empties_each_of_its_nodes_once():
    cluster = SlowExitCluster([1, 2, 3, 4] * 3, reclaim_grace_s=2)
    cluster.start_pilot("a", 2, max_nodes=12)
    cluster.run_for(1)
    assert len(cluster.list_nodes_of("pilot:a")) == 12
    job_id = cluster.submit_job(10, 900)
    cluster.run_for(25)
    assert (cluster.get_run(job_id).state, cluster.count_killed_grants()) == ("running", 10)


def test_later_job_takes_no_node_while_the_first_waits_for_an_exit():
    cluster = SlowExitCluster([4, 0, 0, 0])
    cluster.submit_job(4, 8)
    first_id, later_id = cluster.submit_job(4, 900), cluster.submit_job(1, 21_600)
    cluster.run_for(18)
    assert [cluster.get_run(run_id).state for run_id in (first_id, later_id)] == ["running", "queued"]
