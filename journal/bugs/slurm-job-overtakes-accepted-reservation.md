# A Slurm job that starts just after `reservation create` has returned takes the reserved nodes

**Found by.** An independent test of the bridge.

**Symptom.** The job starts, and the holders wait behind it for 10 hours.

**Cause.** scheduler/owners/reservations.py accepts a later reservation on `sbatch --test-only`, which holds nothing, even if it starts within the
lead time. The bridge submits the holders only afterwards, in a later call.

**Open.** No fix has been tried. `tests/reproductions/bridge/job_overtakes_accepted_reservation.py` has the steps, and is expected to fail.
