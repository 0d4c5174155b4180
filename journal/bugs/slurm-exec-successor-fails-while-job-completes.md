# A successor of `slurm exec` fails while its predecessor is completing

**Found by.** An independent test of the operator's tools.

**Symptom.** With an `Epilog`, each further job of the documented chain exited with "state directory is in use".

**Cause.** `--dependency=singleton` does not wait for a job that is `COMPLETING`, and the claim counted that as active.

**Fix.** A job waits while a completing predecessor still has a lease file, and then claims the directory. The leases, and not
Slurm's state, still prove the predecessor's end.

**Tests.** `tests/reproductions/slurm/exec_successor_fails_while_job_completes.py`.
