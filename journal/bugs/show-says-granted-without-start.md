# A lookup said `granted` for a request that never started

- **Found by:** An independent test of the core.
- **Symptom:** An init was paused across the deadline. The answer and each retry said `unavailable`, and `urgent show` said `granted`.
- **Cause:** Only the answer looked at the ranks.
- **Fix:** Answers and lookups share `get_urgent_status`. The first start of a rank is stored, so that `granted` stays final across a failover.
- **Cost:** One more write for a request whose ranks do not all start in one step. A lookup says `pending` between the commit and the first start.
- **Tests:** `tests/reproductions/faults/show_says_granted_without_start.py`, `tests/scheduler/test_run_results.py`.
