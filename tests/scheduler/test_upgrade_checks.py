"""What decides whether a new feature is accepted. operations/test_mixed_releases.py has real old daemons."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from nodelease.config import SchedulerReplica
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import RefusedError
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.message import Command
from nodelease.protocol.resources import JobSpec, PilotSpec, UrgentSpec
from nodelease.scheduler.api.upgrade_checks import NEW_FIELDS, require_spec_features
from nodelease.scheduler.records import (
    FORMAT_VERSION,
    NODE_SET_VERSION,
    CounterRecord,
    MaintenanceRecord,
    ShareRecord,
    encode_record,
)
from tests.scheduler.test_driver import PausedLeader
from tests.scheduler.test_node_sets import Store

REPLICAS = [SchedulerReplica(name, f"{name}:1", f"{name}:2") for name in "abc"]
JOB = JobSpec(id="j", nodes=1, walltime_s=60, command=Command(("true",)))
PILOT = PilotSpec(name="p", nodes=1, walltime_s=60)
PREVIOUS_FIELDS = (
    "command deadline_s gpus grace_s id is_batch_script is_immediate is_once kill_on_failure labels "
    "max_nodes memory_mb min_nodes name nodes notice_s priority ranks_per_node restarts same_label "
    "sent_cluster_time_s signal_number start_after_s walltime_s"
)


def test_each_new_field_of_a_spec_has_a_check():
    names = {name for spec in (JobSpec, PilotSpec, UrgentSpec) for name in spec.__struct_fields__}
    assert names - set(PREVIOUS_FIELDS.split()) == {*NEW_FIELDS, "signal_target"}


@pytest.mark.parametrize("outdated_role", ["scheduler", "service", "agent"])
@pytest.mark.parametrize(
    ("spec", "roles"),
    [
        (JOB, ()),
        (replace(PILOT, signal_target="main"), ()),
        (replace(JOB, signal_target="main"), ("scheduler",)),
        (replace(JOB, is_preemptible=True), ("scheduler",)),
        (replace(JOB, mpi="required"), ("scheduler",)),
        (replace(JOB, container="a.sif"), ("scheduler", "agent")),
        (replace(JOB, signal_target="all"), ("scheduler", "agent")),
        (replace(PILOT, signal_target="handlers"), ("scheduler", "service", "agent")),
    ],
)
def test_spec_is_refused_only_for_a_daemon_that_it_involves(spec, roles, outdated_role):
    call = Mock()
    call.leader.are_replicas_upgraded = outdated_role != "scheduler"
    call.replica.name, call.replica.config.scheduler = "a", REPLICAS
    call.replica.leadership.decision.get_format_versions.return_value = {"b": FORMAT_VERSION}
    call.replica.peers.outdated_names = {"agent": set(), "service": set(), outdated_role: {"c"}}
    if outdated_role in roles:
        with pytest.raises(RefusedError, match=f"on every {outdated_role}.* on c; complete the rolling"):
            require_spec_features(call, spec)
    else:
        require_spec_features(call, spec)


class StoringLeader(PausedLeader):
    """It commits one step to `store`, and hears from no other replica."""

    def __init__(self, store, term, uncounted_s=0.0):
        super().__init__()
        self._config, self._store = replace(self._config, scheduler=REPLICAS), store
        self.clock.previous_time_s, self.clock.clock_id, self.clock.uncounted_s = 0.0, 0, uncounted_s
        self._load_ledger(term, store.load())

    async def _write_changes(self, puts, deleted_keys, *_):
        self._store.values |= puts

    async def _wait_for_request(self, timeout_s):
        raise EOFError

    def run_one_step(self):
        with pytest.raises(EOFError):
            run_synchronously(self._run_steps(Mock()))


def test_new_cluster_waits_for_no_replica():
    leader = StoringLeader(Store(), 1)
    assert leader.are_replicas_upgraded
    assert leader.codec.node_sets.is_enabled


def test_next_leader_knows_that_the_upgrade_is_complete():
    store, counters = Store(), CounterRecord(sequence=1)
    store.values[counters.key] = encode_record(counters)
    leader = StoringLeader(store, 2)
    leader.run_one_step()
    leader = StoringLeader(store, 3)
    assert not leader.are_replicas_upgraded
    leader.apply_format_versions(dict.fromkeys("bc", FORMAT_VERSION))
    leader.run_one_step()
    leader = StoringLeader(store, 4)
    assert leader.are_replicas_upgraded
    assert leader.codec.node_sets.is_enabled


def test_leader_stores_the_calendar_shift_and_its_successor_does_not_repeat_it():
    store, spec = Store(), MaintenanceSpec(name="m", nodes=["n00"], start_time=2000.0, duration_s=1000)
    for record in (CounterRecord(sequence=1), MaintenanceRecord(spec, 2000.0, 3000.0)):
        store.values[record.key] = encode_record(record)
    for term in (2, 3):
        (leader := StoringLeader(store, term, uncounted_s=100.0)).run_one_step()
        [window] = (r for r in store.load().list_records(leader.codec) if isinstance(r, MaintenanceRecord))
        assert (window.start_time_s, window.end_time_s) == (1900.0, 2900.0)


def test_replica_that_reads_only_node_sets_gets_no_later_record():
    store, counters = Store(), CounterRecord(sequence=1)
    store.values[counters.key] = encode_record(counters)
    leader = StoringLeader(store, 2)
    leader.apply_format_versions({"b": FORMAT_VERSION, "c": NODE_SET_VERSION})
    leader.run_one_step()
    assert (leader.codec.node_sets.is_enabled, leader.are_replicas_upgraded) == (True, False)
    assert ShareRecord().key not in store.values
