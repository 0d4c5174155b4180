# A withdrawn reclaim stays in a node's history

**Found by.** A reading of the event log's code.

**Symptom.** An ownership that later ended by its walltime had the withdrawn reclaim as its `end_reason`.

**Cause.** `History.apply_event` ignored `reclaim_withdrawn`.

**Fix.** That event clears the reason.

**Tests.** `tests/scheduler/test_history_events.py`.
