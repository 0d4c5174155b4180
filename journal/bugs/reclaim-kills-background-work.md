# A reclaim killed background work, and the task succeeded

**Found by.** An independent test of the supervisor.

**Symptom.** `(sleep 6; echo 42 >out) &` succeeded without `out` if a request took the node in those 6 s. A `--once` job whose
walltime ended that wait succeeded too, and showed `timed_out` on its other nodes.

**Cause.** A kill during the wait counted only if it hit the reader of a pipe.

**Fix.** It counts if any awaited process still runs: a member of the group, or a reader. The task is then `reclaimed` or
`cancelled`, and at its walltime the run is `interrupted`. A step that gets a forwarded signal during its wait fails. The other
nodes of a `--once` script that has exited with 0 are `killed`, in any order of their reports.

A preemption's notice ends a run's steps, and so the clients that a rank may be waiting for. So a rank that waits beside a step
server counts as `reclaimed` from that notice on, and the job restarts.

**Cost.** A task that leaves a monitor is repeated if a reclaim comes within 10 s of its exit.

**What failed.** A process whose first thread had exited counted as exiting, and a test relied on that. Its other threads can
still work, so each thread is examined now.

**Tests.** `test_kill_during_the_wait_leaves_no_success` and `test_walltime_during_the_wait_interrupts_the_run` in
`tests/agent/test_leftovers.py`, `test_signal_during_the_wait_for_leftovers_fails_the_step` in `tests/launch/test_steps.py`, and
`tests/scheduler/test_interrupted_runs.py`.
