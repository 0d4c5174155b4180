"""Charges in the event log, with its archive and across terms."""

import asyncio

import pytest

from nodelease.protocol.errors import NodeleaseError
from nodelease.scheduler.events import log as event_log
from tests.scheduler.test_event_log import KEPT_EVENT_COUNT, LoggedCluster

REQUEST_COUNT = 12


@pytest.fixture
def cluster(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.run_workload(REQUEST_COUNT)
    assert cluster.segment_values
    return cluster


def list_allocations(cluster, since=None, until=None, after=0, user=None):
    return asyncio.run(cluster.log.list_charged_allocations(since, until, after, user))


def test_each_allocation_is_exported_once_and_in_pages(cluster, monkeypatch):
    allocations = list_allocations(cluster)
    assert [each.owner for each in allocations] == [f"urgent:u{n + 1}" for n in range(REQUEST_COUNT)]
    period = allocations[2].end_time + 0.01, allocations[5].end_time + 0.01
    assert list_allocations(cluster, *period) == allocations[3:6]
    [usage] = asyncio.run(cluster.log.get_usage(*period, None)).accounts
    assert usage.charged_node_s == pytest.approx(sum(each.charged_node_s for each in allocations[3:6]))
    assert list_allocations(cluster, user="other") == []
    assert asyncio.run(cluster.log.get_usage(None, None, "other")).accounts == []
    monkeypatch.setattr(event_log, "ALLOCATION_PAGE_SIZE", 5)
    assert list_allocations(cluster, after=allocations[1].sequence) == allocations[2:7]


def test_failover_charges_a_change_of_nodes_whose_event_is_archived(cluster):
    cluster.advance_time(1000)
    name = max(cluster.scheduler.ledger.running_pilots.values(), key=lambda pilot: len(pilot.nodes)).owner
    cluster.request_urgent(6, walltime_s=500)
    cluster.advance_time(3)
    for _ in range(3 * KEPT_EVENT_COUNT):
        cluster.scheduler.ledger.record_event("called", None)
    while asyncio.run(cluster.log.seal_segment()):
        pass
    node_s = cluster.scheduler.ledger.owners[name].record.meter.node_s
    cluster.start_term()
    assert cluster.scheduler.ledger.owners[name].record.meter.node_s == pytest.approx(node_s)


@pytest.mark.parametrize("segment_index", [0, 2, -1])
def test_export_fails_if_the_archive_lacks_a_segment(cluster, segment_index):
    del cluster.segment_values[sorted(cluster.segment_values)[segment_index]]
    cluster.start_term()
    with pytest.raises(NodeleaseError, match=r"has a gap|has been deleted"):
        list_allocations(cluster)
