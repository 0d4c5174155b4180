import random

import pytest
from msgspec.structs import replace

from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Command
from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.ownership.invariants import check_invariants
from nodelease.scheduler.records import RunRecord, decode_records, encode_record
from nodelease.scheduler.service.ledger_codec import MAX_INLINE_COMMAND_BYTES, LedgerCodec
from nodelease.scheduler.service.standby import Standby
from nodelease.store.large_values import MAX_VALUE_BYTES
from tests.scheduler.harness import Cluster


def describe_ledger(ledger):
    check_invariants(ledger)
    ledger.refresh_indexes()
    groups = (item for groups in ledger.availability.groups.values() for item in groups.items())
    return (
        {name: (n.state, n.drain, n.quarantine, n.demand_id) for name, n in ledger.nodes.items()},
        {owner: (encode_record(entry.record), set(entry.nodes)) for owner, entry in ledger.owners.items()},
        {name: {node.name for node in pilot.preferred_nodes} for name, pilot in ledger.pilots.items()},
        {demand_id: set(handoff.nodes) for demand_id, handoff in ledger.handoffs.items()},
        {group: {node.name for node in nodes} for group, nodes in groups},
        [event.sequence for event in ledger.events],
        ledger.unreported_names,
    )


@pytest.mark.parametrize("seed", range(10))
def test_standby_that_follows_changes_gives_the_ledger_of_a_whole_load(seed):
    cluster, generator = Cluster(12, history_event_count=20), random.Random(seed)
    standby, values = Standby({}), {}

    def remove_node():
        if names := [name for name, node in cluster.scheduler.ledger.nodes.items() if node.is_clean]:
            del cluster.agents[names[0]]
            cluster.scheduler.handle_agent_disconnect(names[0], cluster.now_s)
            cluster.scheduler.remove_nodes(NodeSelection(nodes=names[:1]), cluster.now_s)

    cluster.start_pilot("a", 6, notice_s=2)
    actions = [
        lambda: cluster.request_urgent(generator.randint(1, 6), walltime_s=3, grace_s=2),
        lambda: cluster.submit_job(generator.randint(1, 3), 5),
        remove_node,
    ]
    for action in generator.choices(actions, [5, 3, 1], k=15):
        action()
        cluster.advance_time(generator.uniform(0, 3))
        changes = {key: value for key, value in cluster.store.items() if values.get(key) != value}
        standby.add_changes(dict.fromkeys(values.keys() - cluster.store.keys()) | changes)
        standby.apply_pending_changes(generator.randint(0, 30))
        values = dict(cluster.store)
    records = standby.list_records(LedgerCodec())
    warm = Scheduler(cluster.config, 9, records, cluster.now_s, 0, standby.node_index)
    cold = Scheduler(cluster.config, 9, decode_records(values), cluster.now_s)
    assert describe_ledger(warm.ledger) == describe_ledger(cold.ledger)


@pytest.mark.parametrize("byte_count", [MAX_INLINE_COMMAND_BYTES, MAX_VALUE_BYTES])
def test_record_that_spans_several_keys_is_decoded_at_the_start_of_the_term(byte_count):
    cluster, standby = Cluster(1), Standby({})
    record = cluster.scheduler.get_run("job", cluster.submit_job(1, 5)).record
    standby.add_changes({record.key: encode_record(record)})
    standby.apply_pending_changes(1)
    record.spec = replace(record.spec, command=Command(("x" * byte_count,)))
    standby.add_changes(LedgerCodec().encode_changes([record], [])[0])
    [loaded] = standby.list_records(LedgerCodec())
    assert isinstance(loaded, RunRecord) and loaded.spec == record.spec


def test_record_of_a_later_release_stops_a_leader_but_no_follower():
    standby = Standby({})
    standby.add_changes({"ledger/counters": b"\x09"})
    standby.apply_pending_changes(1)
    with pytest.raises(NodeleaseError, match="has format version 9"):
        standby.list_records(LedgerCodec())
