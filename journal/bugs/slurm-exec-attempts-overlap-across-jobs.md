# Attempts of two `slurm exec` jobs overlap

**Found by.** An independent test of the Slurm integration.

**Symptom.** A task ran to its result in the second job while its first attempt still wrote from a node that was cut
off.

**Cause.** Nodes are named by their index, so the second job's agent counted as a restart of the first, which proves the
former attempts dead.

**Fix.** Each node keeps a file beside [the job's lease](slurm-exec-two-jobs-share-one-store.md) until its agent has
exited. If one remains, the next job waits for `node_lease_s` and `lease_margin_s` too.

**Cost.** The same 50 s.

**Tests.** `tests/reproductions/slurm/exec_attempts_overlap_across_jobs.py`.
