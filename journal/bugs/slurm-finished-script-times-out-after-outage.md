# A finished script timed out after an outage of slurmctld

**Found by.** An independent test of the operator's tools.

**Symptom.** A script exited with 0 while `slurmctld` was down. It returned after the time limit, and the request was `failed` (TIMEOUT).

**Cause.** The restarted controller applies the limit before it gets the completion, and its TIMEOUT overrode the recorded success.

**Rejected,** because each can give a false success.

- The recorded success always wins. At a real timeout, Slurm can kill a step on another node before the wrapper gets its SIGTERM, and a
  script that ignores the step's exit code then records a success.
- It wins if its time is well before the limit. The wrapper does not know the limit, which includes the `Prolog` and can be changed, and the
  clocks of the node and the file system need not agree with Slurm's.
- The bridge follows the job's run time. `squeue` computes that of a running job from the bridge's wall clock.

**Fix.** The bridge compares two durations. The job has not started before the bridge released it, and the script has not exited after the bridge
read its success, which it now also does while the controller is down. Slurm has killed nothing before the job's `EndTime`. So the success wins if
the first duration is over 2 s below `EndTime` less `StartTime`.

**Limit.** A bridge that has restarted since the release has no such proof. The request then keeps Slurm's state, and its reason says that the script exited with 0.

**Tests.** `test_success_counts_if_it_provably_precedes_the_timeout`, and with a real Slurm
`tests/reproductions/slurm/finished_script_times_out_after_controller_outage.py`.
`test_success_before_the_timeout_counts_after_a_restart_of_the_bridge` shows what remains, and is expected to fail.
