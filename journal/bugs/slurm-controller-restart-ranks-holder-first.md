# After a restart of slurmctld, a waiting holder outranks every later job, and requests are refused beside idle nodes

**Found by.** An independent test of the bridge.

**Symptom.** It is refused at once, with "Slurm is certain of 1 further nodes only in 10512000 s".

**Cause.** integrations/slurm/acquisitions.py and 165 rely on --nice to rank holders last. A restarted slurmctld counts new priorities down from the
lowest one that it has loaded, which includes the nice value. `sbatch --test-only` then adds the holder's time limit of a year to its estimate.
Scripts rank behind that holder too.

**Open.** No fix has been tried. `tests/reproductions/bridge/controller_restart_ranks_holder_first.py` has the steps, and is expected to fail.
