# A failed MPI world does not wait for its logs (open)

**Found by.** `test_failed_rank_ends_the_world_and_is_named_first`, which failed in two of three runs on an overloaded machine.

**Symptom.** Directly after the run's end, no log had its rank's line. With a paused `output_directory`, the logs have the note
that their copy is in progress, and are whole later. 194 runs without that pause, 51 of them starved of CPU, did not show it.

**Cause.** The scheduler revokes the nodes of a failed world, and [a revoke does not wait](slow-log-is-reported-incomplete.md).

**Fix.** None was tried. The agent would have to tell this revoke from one that must delay no handoff. That takes a new
field of `Revoke`, which the next leader must repeat, and a way to end the wait when an urgent request needs the node.

**Tests.** `tests/reproductions/scheduler/failed_world_does_not_wait_for_logs.py` shows it. The test that found it
requires the same lines as before, but waits for them.
