# Owners share one standard input

**Found by.** An independent test of the supervisor.

**Symptom.** `O_NONBLOCK` and a `flock` that one account set on its standard input reached the next account's commands.

**Cause.** Every command inherited the one `/dev/null` that the keeper had opened.

**Fix.** The [child](../child-calls.md) opens its own. It costs one `open` for each start.

**Test.** `test_flags_and_locks_of_standard_input_do_not_reach_the_next_owner` in `tests/agent/test_former_owner.py`.
