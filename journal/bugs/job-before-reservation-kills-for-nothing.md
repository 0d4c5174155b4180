# Tasks were killed for a job that their notice moved into a reservation

- **Found by:** An independent test of the core.
- **Symptom:** A job would have ended 15 s before a reservation. Three tasks with a notice of 25 s were killed for it, and it stayed queued. Release 0.4.0 did not do that.
- **Cause:** The first plan checked the bookings for a kill without the notice, and the next plan for the real kill.
- **Fix:** The first plan repeats its check with the real kill time.
- **Cost:** One more search for an entry whose victims' notice exceeds the planned grace. Until the job no longer fits even at once, it is the head with a planned start of now.
- **Tests:** `tests/reproductions/scheduler/job_before_reservation_kills_for_nothing.py`, `tests/scheduler/test_notices.py`.
