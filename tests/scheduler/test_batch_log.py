"""The batches in the store always decode to the records that the leaders have committed."""

import random

import pytest

from nodelease.scheduler.records import CHECKPOINT_KEY
from nodelease.scheduler.service import batch_log
from nodelease.scheduler.service.batch_log import BATCH_PREFIX, BatchLog


def apply_changes(values, changes):
    for key, value in changes.items():
        if value is None:
            values.pop(key, None)
        else:
            values[key] = value


class UnbatchedLog:
    """Commits as release 0.5.0 does without gateways: it moves every entry to its own key."""

    def __init__(self, store):
        self._store = store

    def encode_changes(self, puts, deleted_keys):
        values = {}
        apply_changes(values, BatchLog().decode_changes(self._store) | dict.fromkeys(deleted_keys) | puts)
        return values, [key for key in self._store if key not in values]


def start_leader(store, term):
    log = BatchLog()
    log.decode_changes(store)
    log.start_term(term)
    return log


def commit_changes(log, store, puts, deleted_keys=()):
    stored_puts, stored_deletes = log.encode_changes(puts, list(deleted_keys))
    changes = {key: None for key in stored_deletes if key in store} | stored_puts
    apply_changes(store, changes)
    return changes


@pytest.fixture
def small_limits(monkeypatch):
    for name, value in (("BATCH_BYTES", 100), ("SPARE_BYTES", 50), ("SPARE_BATCH_COUNT", 5)):
        monkeypatch.setattr(batch_log, name, value)


@pytest.mark.parametrize("seed", range(20))
def test_new_leaders_and_lagging_followers_read_the_committed_values(seed, small_limits):
    generator = random.Random(seed)
    keys = [f"ledger/{index}" for index in range(30)]
    store, expected, follower_values, unseen_changes = {}, {}, {}, {}
    leader, follower = UnbatchedLog(store), BatchLog()
    for step in range(1, 600):
        if generator.random() < 0.03:
            leader = start_leader(store, step) if generator.random() < 0.8 else UnbatchedLog(store)
        puts = {
            key: bytes([generator.randrange(3)]) * 20
            for key in generator.sample(keys, generator.randrange(6))
        }
        deleted_keys = generator.sample(keys, generator.randrange(3))
        apply_changes(expected, dict.fromkeys(deleted_keys) | puts)
        unseen_changes |= commit_changes(leader, store, puts, deleted_keys)
        loaded_values = {}
        apply_changes(loaded_values, BatchLog().decode_changes(store))
        assert loaded_values == expected
        if generator.random() < (0.5 if seed % 2 else 0.03):
            apply_changes(follower_values, follower.decode_changes(unseen_changes))
            unseen_changes = {}
            assert follower_values == expected


@pytest.mark.parametrize("changed_count", [1, 50, 1000])
def test_the_stored_size_follows_the_current_values(changed_count, small_limits):
    store, keys = {}, [f"ledger/{index:04}" for index in range(1000)]
    leader = start_leader(store, 1)
    commit_changes(leader, store, dict.fromkeys(keys, bytes(40)))
    first_bytes = sum(map(len, store.values()))
    for _ in range(20_000 // changed_count):
        commit_changes(leader, store, dict.fromkeys(keys[:changed_count], bytes(40)))
        assert sum(map(len, store.values())) < 6 * first_bytes


def test_a_commit_of_many_records_writes_few_keys():
    store = {}
    puts = {f"ledger/nodes/{index}": bytes(190) for index in range(10_000)}
    assert len(commit_changes(start_leader(store, 1), store, puts)) < 20


def test_checkpoint_of_the_event_log_stays_under_its_own_key():
    store, part_key = {}, f"{CHECKPOINT_KEY}\x000000"
    log = start_leader(store, 1)
    commit_changes(log, store, {CHECKPOINT_KEY: b"first", part_key: b"part", "ledger/a": b"1"})
    commit_changes(log, store, {CHECKPOINT_KEY: b"second"}, [part_key])
    assert {key: store[key] for key in store if not key.startswith(BATCH_PREFIX)} == {
        CHECKPOINT_KEY: b"second"
    }
