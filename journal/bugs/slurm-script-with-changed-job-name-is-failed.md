# A script that renames its job is reported as failed

**Found by.** An independent test of the operator's tools.

**Symptom.** After `scontrol update` of its name or comment, a running script was `failed`, left the quota, and could not be released.

**Cause.** The bridge listed jobs by name, and matched them by comment. The user can change both.

**Fix.** A recorded job that the listing lacks is looked up by its id. A controller that has lost its state reuses ids, so the job
counts only if its batch script, which cannot change, names the request's directory. Cost: one more `squeue` of all jobs in each
poll while such a job exists.

**Tests.** `tests/reproductions/slurm/script_with_changed_job_name_is_failed.py`.
