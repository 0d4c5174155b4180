# Beside Slurm, a queued job took the nodes of an accepted reservation

- **Found by** an independent test of [the previous fix](slurm-distant-reservation-kills-job.md), on a real Slurm with the manual's settings.
- **Symptom.** A reservation was accepted because a running job ended before its start. The next job started on the same holders and
  ran into the period, so the reservation's request was refused.
- **Cause.** Guaranteed holders no longer preempt a job's holders, but the planner booked a reservation only on firm nodes.
- **Fix.** For each node that a reservation lacks, the planner keeps one preemptible holder free of jobs, from 150 s before the start.
  It chooses those that end first. Pilots still use them, because they yield.
- **Cost.** A job that would reach into the period waits until the reservation has its nodes, also if Slurm has other idle ones.
  That is until the lead time at most, unless Slurm is busy.
- **Rejected.** Preempting the job shortly before the start, which brings the earlier bug back. A booking in the urgent timeline, which
  would also block every long pilot with `min_nodes`.
- **Test.** `test_job_starts_on_no_holder_that_a_reservation_will_need` in `tests/scheduler/test_guaranteed_pool.py`.
