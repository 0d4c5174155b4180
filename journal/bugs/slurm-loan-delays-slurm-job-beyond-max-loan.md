# A loan delays a Slurm job beyond `max_loan_s`

**Found by.** An independent test of the Slurm integration.

**Symptom.** After the job ahead had ended early, the waiting job's nodes were lent for almost 3 more hours.

**Cause.** A loan's holder was as long as the whole window.

**Fix.** Its limit is at most `max_loan_s` in whole minutes, and its agent leaves after `max_loan_s`. The bridge then
submits another.

**Cost.** Beside Slurm a loan is not extended, so a task longer than `max_loan_s` cannot use it, and a node is idle
between two holders.

**Tests.** `tests/reproductions/slurm/loan_delays_slurm_job_beyond_max_loan.py`.
