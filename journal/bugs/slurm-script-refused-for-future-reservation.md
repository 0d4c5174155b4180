# A script gets a node whose Slurm reservation starts during its walltime

**Found by.** An independent test of the operator's tools.

**Symptom.** Tasks were killed, and the job stayed pending although other nodes were suitable.

**Cause.** Only nodes whose present state was `RESERVED` or `MAINT` were excluded.

**Fix.** The requirements exclude the nodes of each reservation that starts within the time limit and 60 s, or before the job's
deadline if that is earlier. Cost: one more call of `scontrol` for each read.

**Tests.** `tests/slurm/test_scripts.py`, and `tests/reproductions/slurm/script_refused_for_future_slurm_reservation.py`, which can miss
the bug on a busy machine.
