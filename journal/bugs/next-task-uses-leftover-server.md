# A task succeeded with the previous task's data

**Found by.** An independent test of everyday use.

**Symptom.** Three tasks in turn started a server on a fixed socket and left it running. All three printed the first one's sample.

**Cause.** A task gave up its slots when the wait for its leftover processes began, so the next one ran beside them.

**Fix.** The attempt keeps its resources until its outcome. The early release is deleted from the supervisor and the fence.

**Cost.** A script that leaves a monitor holds its slots 10 s longer.

**Tests.** `test_leftovers_keep_their_resources` in `tests/agent/test_leftovers.py`.
