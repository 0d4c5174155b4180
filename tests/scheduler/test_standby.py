import gc
import random
from types import FunctionType, ModuleType

import pytest
from msgspec.structs import replace

from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Command
from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.owners import offers, run_history
from nodelease.scheduler.ownership.invariants import check_invariants
from nodelease.scheduler.records import RunRecord, decode_records, encode_record
from nodelease.scheduler.service import batch_log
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
        ledger.liveness.unreported_names,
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


def count_reachable_objects(root):
    seen_ids, pending = {id(root)}, [root]
    while pending:
        for referent in gc.get_referents(pending.pop()):
            if id(referent) not in seen_ids and not isinstance(referent, type | ModuleType | FunctionType):
                seen_ids.add(id(referent))
                pending.append(referent)
    return len(seen_ids)


def test_follower_and_stored_keys_stop_growing_once_the_history_is_full(monkeypatch):
    monkeypatch.setattr(batch_log, "SPARE_BATCH_COUNT", 16)
    monkeypatch.setattr(offers, "MAX_STORED_OUTCOMES", 10)
    monkeypatch.setattr(run_history, "SUMMARIES_PER_KEPT_RUN", 1)
    cluster = Cluster(12, history_event_count=20, history_record_count=10)
    codec, log, standby, keys = LedgerCodec(), batch_log.BatchLog(), Standby({}), set()
    codec.node_sets.is_enabled, run_step = True, cluster.scheduler.run_step

    def commit_changes(records, deleted_keys, nodes):
        puts, deleted_keys = log.encode_changes(*codec.encode_changes(records, deleted_keys, nodes))
        keys.difference_update(deleted_keys)
        keys.update(puts)
        standby.add_changes(dict.fromkeys(deleted_keys) | puts)
        standby.apply_pending_changes(10**6)

    def run_and_commit_step(now_s):
        output = run_step(now_s)
        commit_changes(output.records, output.deleted_keys, output.nodes)
        return output

    commit_changes([], [], list(cluster.scheduler.ledger.nodes.values()))
    monkeypatch.setattr(cluster.scheduler, "run_step", run_and_commit_step)
    cluster.start_pilot("a", 4, max_nodes=12)
    object_counts, key_counts = [], []
    for index in range(600):  # The summaries reach their limit after 160 jobs.
        cluster.submit_job(1 + index % 8, 3)
        cluster.advance_time(60)
        if index % 4 == 0:
            object_counts.append(count_reachable_objects(standby))
        key_counts.append(len(keys))
    assert len(standby.node_index.nodes) == 12
    assert max(object_counts[100:]) <= max(object_counts[:50]) + 100  # Fewer than one for three jobs.
    assert max(key_counts[400:]) <= max(key_counts[:200])
