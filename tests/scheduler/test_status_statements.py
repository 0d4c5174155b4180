"""What the status, the ranks and the returns of a request state, compared with what the scheduler does."""

import asyncio
import types
from unittest.mock import AsyncMock

import pytest

from nodelease.protocol.errors import ForbiddenError
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.api.history_routes import HistoryRoutes
from nodelease.scheduler.api.overview_routes import OverviewRoutes
from nodelease.scheduler.service.overload_refusals import OverloadRefusals
from tests.scheduler.harness import COMMAND, Cluster
from tests.scheduler.test_reservations import create_reservation


def create_call(cluster, principal, **fields):
    replica = types.SimpleNamespace(name="scheduler1", config=cluster.config, event_log=None)
    fields |= {"sees_all_users": principal.role in ("viewer", "admin"), "is_visible": lambda _: True}
    fields |= {"leader": types.SimpleNamespace(overload_refusals=OverloadRefusals()), "now_s": cluster.now_s}
    fields["wait_until"] = AsyncMock()
    fields["health"] = types.SimpleNamespace(list_warnings=lambda _: [])
    return types.SimpleNamespace(
        principal=principal, view=cluster.view, scheduler=cluster.scheduler, replica=replica, **fields
    )


def is_granted(cluster, principal, node_count):
    fields = {"deadline_s": 60, "walltime_s": 10, "grace_s": 0, "is_immediate": True}
    spec = UrgentSpec(id=f"u-{node_count}", nodes=node_count, command=COMMAND, **fields)
    try:
        cluster.scheduler.request_urgent(spec, principal, cluster.now_s)
    except ForbiddenError:
        return False
    cluster.advance_time(1)
    return cluster.get_run(spec.id).status == "granted"


@pytest.mark.parametrize(
    ("principal", "held_count", "expected_count"),
    [
        (Principal("beamline", "urgent"), 0, 10),
        (Principal("beamline", "admin"), 0, 10),
        (Principal("beamline", "urgent", urgent_node_quota=2), 0, 7),
        (Principal("beamline", "urgent", urgent_node_quota=8), 3, 5),
        (Principal("other", "urgent"), 0, 3),
        (Principal("other", "urgent", urgent_node_quota=2), 1, 1),
    ],
)
def test_available_count_is_the_largest_request_of_the_caller(principal, held_count, expected_count):
    cluster = Cluster(10)
    create_reservation(cluster, 7)
    cluster.start_pilot("tomo", 10)
    if held_count:
        cluster.request_urgent(held_count, user=principal.user)
    routes = OverviewRoutes()
    asyncio.run(routes.get_overview(create_call(cluster, Principal("beamline", "viewer"))))  # It is cached.
    call = create_call(cluster, principal)
    statuses = [asyncio.run(routes.get_status(call)), asyncio.run(routes.get_overview(call)).status]
    assert [status.urgent_available_node_count for status in statuses] == [expected_count] * 2
    assert not is_granted(cluster, principal, expected_count + 1)
    assert is_granted(cluster, principal, expected_count)


def test_rank_names_the_quarantine_of_its_node():
    cluster = Cluster(2)
    request_id = cluster.request_urgent(2)
    cluster.scheduler.handle_agent_disconnect("n01", cluster.now_s)
    cluster.advance_time(0)
    node = cluster.view.find_node("n01")
    assert node.state == "quarantined"
    assert [rank.quarantine_reason for rank in cluster.get_run(request_id).ranks] == [None, node.reason]
    cluster.connect_agent("n01")
    cluster.advance_time(1)
    assert [rank.quarantine_reason for rank in cluster.get_run(request_id).ranks] == [None, None]


def test_returns_omit_the_nodes_that_were_free():
    cluster = Cluster(4)
    pilot_nodes = sorted(cluster.start_pilot("tomo", 2).nodes)
    request_id = cluster.request_urgent(4)
    cluster.finish_run(request_id)
    cluster.advance_time(60)
    assert cluster.get_run(cluster.submit_job(2, 10)).state == "running"
    run = cluster.scheduler.get_run("urgent", request_id)
    call = create_call(cluster, Principal("user", "admin"), get_run=lambda is_read: run)
    returns = asyncio.run(HistoryRoutes().list_returns(call))
    assert [(entry.owner, sorted(entry.nodes)) for entry in returns] == [("pilot:tomo", pilot_nodes)]
