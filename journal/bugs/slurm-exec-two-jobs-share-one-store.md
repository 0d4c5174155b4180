# Two `slurm exec` jobs write one store

**Found by.** An independent test of the Slurm integration.

**Symptom.** After `NODE_FAIL` of a node that was only cut off from `slurmctld`, the next job started etcd on the same
files, and the store became unreadable.

**Cause.** A job that `squeue` did not list was taken for one without processes, and no job checked its claim again.

**Fix.** Each job has a lease file, which its store, scheduler and service host renew every second under a kernel timer
of 15 s. A later job deletes any file that it finds, and waits until those daemons and their tasks must be dead. A
renewal is a write, because NFS caches lookups. A timer on the whole job would end it at each suspension or stall of the
file system, so only the daemons die, and are started again while the lease is not revoked.

**Cost.** Three more processes. A job after a SIGKILL or a node's failure starts 50 s later. A job of 0.4.0 has no
lease, so nothing waits for it. Not run on NFS or Lustre.

**Tests.** `tests/reproductions/slurm/exec_two_jobs_share_one_store.py`.
