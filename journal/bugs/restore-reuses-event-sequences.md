# A restore repeated the sequence numbers of events

**Found by** an independent test of the operator's tools. `events --after` and `--follow` skipped the new events.

**Cause.** The ledger raised its epoch to the generation's base, but not its sequence.

**Fix.** The first term after a restore raises both. `list_newest_events` now widens its search by segments, because a span of sequence numbers would jump to the whole archive.

**Cost.** After a restore, sequence numbers have 13 or more digits. The number of a run's log directory has the base twice, which keeps the formula that 0.4.0 uses.

**Tests.** `tests/reproductions/operations/restore_reuses_event_sequences.py`, `tests/scheduler/test_event_log.py`.
