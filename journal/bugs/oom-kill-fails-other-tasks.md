# One OOM kill failed correct tasks for good (partly open)

- **Found by** a review of the weakened promises.
- **Symptom.** Without `--cgroups`, every task that ran during an OOM kill failed with 137, and with the default of no retries for good.
- **Cause.** The kernel's counter [names no victim](../cgroups.md#a-success-after-an-oom-kill), and each suspect used a retry.
- **Fix.** The node marks an attempt that had exited with 0 as `is_oom_suspect`, and the pilot records a task's first three as `lost`. So the queue's log has no new kind of record.
  The culprit usually has an exit code of its own, and fails at once.
- **Cost.** A culprit that exits with 0, such as a pipeline, runs four times. An older agent marks nothing, and an older pilot ignores the mark.
- **Open.** A neighbor that runs beside such a culprit each time, or beside four different ones, still fails. A fix must run each suspect alone in its memory cgroup, which can
  span several nodes and pilots. That was not built. Ranks and steps are not repeated.
- **Tests.** `test_exit_with_0_beside_an_oom_kill_uses_no_retry_up_to_a_limit` and the expected failure after it in `tests/pilot/test_node_faults.py`, and `tests/agent/test_oom_kills.py`.
