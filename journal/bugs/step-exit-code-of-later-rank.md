# An MPI step exited with the code of a later rank

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** `job exec` named rank 2 and its exit code 3, and exited with 7.

**Cause.** Every node sent the world's cause with the first nonzero code of its own ranks, and the client kept the first
to arrive.

**Fix.** Only the node of the rank that the cause names sends a code, which is that rank's.

**Tests.** `tests/reproductions/scheduler/step_exit_code_of_later_rank.py`, and
`test_only_the_rank_of_the_cause_gives_the_exit_code` in `tests/launch/test_world.py`.
