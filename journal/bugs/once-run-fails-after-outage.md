# A successful `--once` run failed after an outage

- **Found by:** An independent test of the scheduler.
- **Symptom:** The command exited with 0, the scheduler returned after the walltime, and the job had `timed out`.
- **Cause:** A node without a command reported the walltime before the first node reported the exit.
- **Fix:** Exit code 0 on the first node decides the run in any order of reports.
- **Cost:** None known.
- **Tests:** `tests/reproductions/scheduler/once_run_fails_after_outage.py`.
