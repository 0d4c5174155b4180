# Under a QOS with a MaxWall, Slurm jobs are preempted for a request that is then refused

**Found by.** An independent test of the bridge.

**Symptom.** Two jobs end as PREEMPTED, and the holders wait with the reason QOSMaxWallDurationPerJobLimit. The refusal comes 3 s before the deadline
and does not name the limit. `doctor` reports no error, although such a site can never have a guaranteed holder.

**Cause.** integrations/slurm/policy.py takes a holder's time limit from the partition's MaxTime alone, so it is a year. `sbatch --test-only`
(acquisitions.py, doctor.py) applies no limit of a QOS, and the preemptor asks for one minute (acquisitions.py).

**Open.** No fix has been tried. `tests/reproductions/bridge/qos_max_wall_preempts_for_refusal.py` has the steps, and is expected to fail.
