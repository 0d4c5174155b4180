# A cancellation after the notice sent no SIGTERM

- **Found by:** An independent test of the scheduler.
- **Symptom:** A job that had had its `--signal` got only SIGKILL from `job cancel`.
- **Cause:** The agent sent one signal for each grant.
- **Fix:** A run's command gets the signal of a Revoke also after its notice. A pilot's tasks still get one.
- **Cost:** None known.
- **Tests:** `tests/reproductions/scheduler/cancel_after_notice_skips_sigterm.py`.
