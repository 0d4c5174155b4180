# A finished script times out after an outage of slurmctld

**Found by.** An independent test of the operator's tools.

**Symptom.** A script exited with 0 while `slurmctld` was down. It returned after the time limit, and the request was `failed` (TIMEOUT).

**Cause.** The restarted controller applies the limit before it gets the completion, and its TIMEOUT overrides the recorded success.

**Fix.** **Open.** Two changes were considered and not built, because each can give a false success, which is worse.

- The recorded success always wins. At a real timeout, Slurm can kill a step on another node before the wrapper gets its SIGTERM, and a
  script that ignores the step's exit code then records a success.
- It wins if it is well before the limit. The wrapper does not know the limit, which includes the `Prolog` and can be changed, and the
  file system's clock need not agree with Slurm's.

**Tests.** Expected to fail: `tests/reproductions/slurm/finished_script_times_out_after_controller_outage.py`.
