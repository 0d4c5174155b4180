"""What the leader does to keep work out of an urgent handoff."""

import pytest

from nodelease.scheduler import planner
from nodelease.scheduler.planning.results import Scope
from tests.scheduler.harness import Cluster


def test_only_the_revoke_for_a_run_names_the_next_user():
    cluster = Cluster(1)
    cluster.start_pilot("a", 1)
    cluster.finish_run(cluster.request_urgent(1, user="beamline"))
    assert [revoke.next_user for revoke in cluster.agents["n00"].revocations[-2:]] == ["beamline", ""]


@pytest.mark.parametrize(("gap_s", "is_deferred"), [(0.04, True), (0.06, False)])
def test_queue_is_not_planned_while_proofs_keep_arriving(monkeypatch, gap_s, is_deferred):
    cluster, scopes, compute_plan = Cluster(6), [], planner.compute_plan
    cluster.start_pilot("a", 6)

    def record_scope(ledger, scope):
        scopes.append(scope)
        return compute_plan(ledger, scope)

    monkeypatch.setattr(planner, "compute_plan", record_scope)
    for agent in cluster.agents.values():
        agent.is_muted_from_revoke = True
    request_id = cluster.request_urgent(6, grace_s=0)
    for name, agent in cluster.agents.items():
        cluster.scheduler.ledger.request_queue_plan()
        cluster.advance_time(gap_s)
        agent.is_muted = agent.is_muted_from_revoke = False
        agent.apply_message(cluster.build_terms(name))
        cluster.send_report(name)
    assert (Scope.ALL not in scopes) == is_deferred
    cluster.advance_time(0)
    assert cluster.get_run(request_id).status == "granted"
