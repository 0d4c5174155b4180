# A task starts after its cancellation was acknowledged

**Found by.** An independent test, as a lead.

**Symptom.** With an agent that was paused for 0.5 s after `task cancel` had returned, a command started, created a file and
was killed. Its task ended as `cancelled`.

**Cause.** The pilot answers once the cancellation is committed. A `Launch` that it has sent earlier precedes the `Cancel`.
The answer still counts such a task as `running`.

**Fix.** The agent sends the init all cancellations of one read together, and resumes a stopped init only afterwards. The init
creates no process for a task whose cancellation it has already received.

**Cost.** One iteration of the agent's event loop before each kill.

**Open.** A start still overtakes a cancellation that the node has yet to read. Two designs were rejected without a trial. Only the node can prove that nothing will start, so the answer would
have to wait for it: with one dead node, every `task cancel --all`, and the shutdown of each connector, would block for the node
lease or fail. A wait with a short timeout only narrows the interval. `task wait` after the cancellation gives that proof today.

**Tests.** `tests/reproductions/faults/task_starts_after_cancellation.py`, `tests/agent/test_starts.py`, whose case of a delayed
cancellation is expected to fail.
