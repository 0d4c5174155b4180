"""What the routes of urgent requests wait for, on a scheduler with virtual time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from nodelease.protocol.errors import ExpiredError, UnauthenticatedError, UnavailableError
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.api import routes
from nodelease.scheduler.api.open_calls import OpenCall
from nodelease.scheduler.api.urgent_entry import create_arrival, screen_arrival, wait_for_entry
from nodelease.scheduler.service.overload_refusals import RETENTION_S, OverloadRefusals, Refusal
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


def create_overloaded_call(cluster):
    call = VirtualCall(cluster)
    call.replica = Mock(store_client=Mock(get_prefix=AsyncMock(return_value={})))
    call.admission, call.open_call, call.command_cost_s = Mock(), OpenCall(), 0.0
    call.leader = Mock(
        scheduler=cluster.scheduler,
        overload_refusals=OverloadRefusals(),
        urgent_intake=Mock(
            can_enter=lambda _: False,
            announce_arrival=lambda _: False,
            wait_for_turn=AsyncMock(return_value=False),
        ),
        read_time_s=lambda: cluster.now_s,
    )
    return call


SPEC = UrgentSpec(id="scan", nodes=2, command=COMMAND, deadline_s=60, walltime_s=100)


def test_retry_of_a_deleted_refusal_is_not_admitted():
    call = create_overloaded_call(cluster := Cluster(2))
    assert asyncio.run(wait_for_entry(call, SPEC)).status == "refused"
    call.leader.overload_refusals.take_changes(cluster.now_s + 2 * RETENTION_S)
    call.leader.urgent_intake.wait_for_turn.return_value = True
    with pytest.raises(ExpiredError, match="refused for overload"):
        asyncio.run(wait_for_entry(call, SPEC))


def test_overload_refuses_nothing_while_a_replica_may_read_no_refusals():
    call = create_overloaded_call(cluster := Cluster(2))
    call.leader.codec.node_sets.is_enabled = False
    assert screen_arrival(call.leader, create_arrival("user", SPEC, cluster.now_s)) is None
    with pytest.raises(UnavailableError, match="can store no refusal"):
        asyncio.run(wait_for_entry(call, SPEC))


def test_forbidden_request_waits_for_no_turn():
    call = create_overloaded_call(Cluster(2))
    call.principal = Principal("user", "urgent", urgent_node_quota=1)
    assert asyncio.run(wait_for_entry(call, SPEC)) is None
    call.leader.urgent_intake.wait_for_turn.assert_not_called()


def test_request_whose_token_was_revoked_during_its_wait_does_not_enter():
    async def revoke_token(_):
        call.open_call.is_authenticated = False
        return True

    call = create_overloaded_call(Cluster(2))
    call.leader.urgent_intake.wait_for_turn = revoke_token
    with pytest.raises(UnauthenticatedError):
        asyncio.run(wait_for_entry(call, SPEC))


def test_overload_refuses_no_request_that_was_granted():
    """Only a summary remains of u1. A leader of release 0.5.0, which reads no refusals, has granted u2."""
    cluster = Cluster(1, history_record_count=1)
    for run_id in ("u1", "u2"):
        cluster.finish_run(cluster.request_urgent(1, id=run_id))
        cluster.advance_time(1)
    assert list(cluster.scheduler.ledger.runs) == ["urgent:u2"]
    call = create_overloaded_call(cluster)
    refusals = call.leader.overload_refusals
    specs = [
        UrgentSpec(id=f"u{n}", nodes=1, command=COMMAND, deadline_s=60, walltime_s=100) for n in (1, 2, 3)
    ]
    arrivals = [create_arrival("user", spec, cluster.now_s) for spec in specs]
    refusals.add_refusal(Refusal(arrivals[1], cluster.now_s))
    assert [arrival.id for arrival in arrivals if screen_arrival(call.leader, arrival)] == ["u3"]
    with pytest.raises(ExpiredError, match="succeeded"):
        asyncio.run(wait_for_entry(call, specs[0]))
    assert asyncio.run(wait_for_entry(call, specs[1])) is None
    assert asyncio.run(wait_for_entry(call, specs[2])).status == "refused"
