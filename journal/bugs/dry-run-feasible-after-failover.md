# A dry run is feasible just after a failover

**Found by.** An independent test of the scheduler.

**Symptom.** `--dry-run` said `feasible: yes` with 0 nodes.

**Cause.** A new leader keeps an empty assignment for a request while it awaits reports, and the dry run took that for a
grant.

**Fix.** An assignment without nodes is not feasible. So that the opposite answer is not premature, the dry run first
waits for the reports, which costs up to `substitution_timeout_s` after an election.

**Tests.** `tests/reproductions/scheduler/dry_run_feasible_after_failover.py`.
