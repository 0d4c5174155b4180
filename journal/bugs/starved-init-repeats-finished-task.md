# A slow init repeats finished tasks

**Found by.** The gate of `tests/cluster/test_storm.py`, on a virtual machine whose host took up to 44% of its CPU time.

**Symptom.** Tasks exited before a reclaim's signal, were recorded as `reclaimed` without an exit code, and ran again.

**Cause.** Only the init reads exit codes. The agent and the keeper's timer both killed it 2 s after the close, even if it
had not had a core since.

**Fix.** While a thread of the init is in state R or D, the agent waits another 2 s, up to 30 s in all. On a pilot's node
the keeper does the same, because the agent may be too slow to postpone its timer. See also
busy-init-delays-kill-past-deadline.md and paused-agent-extends-notice.md.
The init also writes the outcome of a task that has exited while the thread that started it still waits for a core.

**Failed attempt.** A budget of CPU time for an init in state R. With 64 tasks that staged output on that machine, the
init was still killed before it had written their outcomes. One sample of the state also killed inits that had just read
the close, so a sleeping init is sampled again after 0.5 s.

**Cost.** A busy or blocked init delays its node's handoff by up to 28 s more.
A run's init still has 2 s, because no lease bounds its command.

**Not covered.** Some nodes of those storms were silent for longer than `node_timeout_s`. The gate knows only injected
faults, so it can still report what such a node repeats.

**Tests.** `tests/reproductions/faults/starved_init_repeats_finished_task.py`, `tests/agent/test_starvation.py`. The cases
of `tests/agent/test_fence.py` that expected the timer after a Revoke now expect it for a run.
