# A request that arrives as slurmctld restarts is refused beside idle nodes, two minutes before its deadline

**Found by.** An independent test of the bridge.

**Symptom.** It is refused with "Requested node configuration is not available".

**Cause.** A restarted slurmctld rejects every `sbatch --test-only` until the nodes have registered again. integrations/slurm/start_check.py waits for
that, but acquisitions.py takes it for a final answer.

**Open.** No fix has been tried. `tests/reproductions/bridge/controller_restart_refuses_request.py` has the steps, and is expected to fail.
