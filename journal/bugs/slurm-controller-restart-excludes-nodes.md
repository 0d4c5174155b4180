# A restart of `slurmctld` excludes healthy nodes

**Found by.** An independent test of the Slurm integration.

**Symptom.** Holders that started during the outage failed, and their nodes got no holder for 10 minutes.

**Cause.** A holder called `squeue` once, and the bridge takes a failed holder for a fault of its node.

**Fix.** A holder repeats the call for up to `outage_limit_s`. It also reads its node's features again, which it went
without after such a failure.

**Tests.** `tests/reproductions/slurm/controller_restart_excludes_nodes.py`.
