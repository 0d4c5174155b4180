# A script gets a node whose Slurm reservation starts during its walltime

**Found by.** An independent test of the operator's tools.

**Symptom.** Tasks were killed, and the job stayed pending although other nodes were suitable.

**Cause.** Only nodes whose present state was `RESERVED` or `MAINT` were excluded.

**Fix.** The requirements exclude the nodes of each reservation that starts within the time limit, unless Slurm may let jobs overlap it.
A script that names a reservation gets only its nodes. Cost: one more call of `scontrol` for each read.

**Failed attempt.** A margin of 60 s for the start, and no exception for `MAGNETIC,FLEX` or `MaxStartDelay`. An independent test of the fix
showed that both refused feasible scripts, and found the case of a script's own reservation. Without the margin, a job that would end
within seconds of the reservation's start can still be refused after the kill.

**Tests.** `tests/slurm/test_scripts.py`. In `tests/reproductions/slurm/`: `script_refused_for_future_slurm_reservation.py`,
`script_refused_although_it_ends_before_reservation.py`, `script_refused_for_reservation_that_it_may_overlap.py` and
`script_with_own_reservation_kills_other_nodes.py`.
