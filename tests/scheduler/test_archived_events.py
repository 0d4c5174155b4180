"""Queries whose events have left the ledger."""

import asyncio
import itertools
from types import SimpleNamespace

from nodelease.protocol.resources import NodeSelection, Principal
from nodelease.scheduler.api.history_routes import HistoryRoutes
from tests.scheduler.test_event_log import LoggedCluster


def run_requests(cluster, prefix):
    for index in range(15):
        cluster.finish_run(cluster.request_urgent(1, id=f"u-{prefix}{index}"))
        while asyncio.run(cluster.log.seal_segment()):
            pass


def test_queries_for_a_node_have_its_archived_events(monkeypatch, tmp_path):
    cluster = LoggedCluster(monkeypatch, tmp_path)
    owners = []
    for _ in range(3):
        cluster.finish_run(request_id := cluster.request_urgent(6))
        owners.append(f"urgent:{request_id}")
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    cluster.advance_time(1)
    expected_events = cluster.view.list_events(0, 1000, "n00")
    run_requests(cluster, "later")
    assert cluster.view.list_events(0, 1000, "n00") == []

    async def return_at_once(*_):
        pass

    call = SimpleNamespace(
        scheduler=cluster.scheduler,
        view=cluster.view,
        principal=Principal("user", "viewer"),
        replica=SimpleNamespace(event_log=cluster.log),
        wait_until=return_at_once,
    )
    assert asyncio.run(HistoryRoutes().list_events(call, node="n00")) == expected_events
    history = asyncio.run(HistoryRoutes().get_node_history(call, "n00"))
    assert [ownership.owner for ownership in history.ownerships] == owners


def test_new_store_lists_no_archived_event_of_the_former_one(monkeypatch, tmp_path):
    former = LoggedCluster(monkeypatch, tmp_path)
    former._terms = itertools.count(10)
    former.start_term()
    run_requests(former, "former")
    cluster = LoggedCluster(monkeypatch, tmp_path)
    cluster.wall_offset_s = 3600
    run_requests(cluster, "new")
    events = asyncio.run(cluster.log.list_events(0, 10_000, None))
    owners = [event.owner for event in events if event.kind == "succeeded"]
    assert owners == [f"urgent:u-new{index}" for index in range(15)]
