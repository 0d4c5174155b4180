# With rare renewals, a node that only its pilot could not reach was never released

- **Found by** an independent test of the pilot. It was a regression of [this fix](isolated-service-host-kills-half-of-tasks.md).
- **Symptom.** With `pilot_renewal_interval_s` of at least `node_timeout_s`, the node stayed owned and its task stayed running.
- **Cause.** The leader forgot a deferred release after `node_timeout_s`, so it deferred each repetition as if it were the first.
- **Fix.** It remembers the release for at least three renewal intervals. Nothing changes with the default timeouts.
- **Tests.** `tests/reproductions/faults/unreachable_node_is_never_released.py`, `tests/scheduler/test_incarnations.py`.
