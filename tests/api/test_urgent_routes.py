"""What the routes of urgent requests wait for, on a scheduler with virtual time."""

import asyncio
from types import SimpleNamespace

from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.api import routes
from tests.scheduler.harness import COMMAND, Cluster


class VirtualCall:
    kind = "urgent"
    principal = Principal("user", "admin")

    def __init__(self, cluster):
        self._cluster = cluster
        self.scheduler, self.view = cluster.scheduler, cluster.view

    @property
    def now_s(self):
        return self._cluster.now_s


def test_dry_run_after_an_election_waits_for_the_first_reports(monkeypatch):
    cluster = Cluster(3)
    for agent in cluster.agents.values():
        agent.is_muted = True
    cluster.elect_leader()

    async def send_reports(duration_s):
        for name, agent in cluster.agents.items():
            agent.is_muted = False
            cluster.send_report(name)
        cluster.advance_time(duration_s)

    monkeypatch.setattr(routes, "asyncio", SimpleNamespace(sleep=send_reports))
    spec = UrgentSpec(id="scan", nodes=3, command=COMMAND, deadline_s=120, walltime_s=60)
    estimate = asyncio.run(routes._estimate_urgent(VirtualCall(cluster), spec, check_program=False))
    assert (estimate.is_feasible, estimate.secured_node_count) == (True, 3)
