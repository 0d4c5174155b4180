# The wall-clock test raced the end of its first request

**Found by.** CI on `28bc089`.

**Symptom.** `test_wrong_wall_clock_changes_no_duration[-7200]` saw a second attempt of the pilot's task.

**Cause.** The test was wrong. It sent its second urgent request as soon as the first was `granted`. If the first still held
the only spare node, the second rightly took the pilot's. With `sleep 3` as the first command, one of two runs killed the
task. Scheduler outages of 4 to 16 s alone killed nothing in 8 runs. CI kept no logs, so its own run was not traced.

**Fix.** The test waits until the spare node is free. Its assertions are unchanged.

**Test.** `tests/cluster/test_wall_clock.py`.
