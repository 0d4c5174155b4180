# Tasks were killed for a pilot in the notice period of its walltime

- **Found by:** An independent test of the core.
- **Symptom:** A pilot with a notice of 72 s got tasks within that notice. Another pilot's tasks were killed for it, and the nodes idled.
- **Cause:** The planner counted a recipient's remaining time up to its walltime, but agents reject launches from the start of the notice.
- **Fix:** It counts up to the start of the notice.
- **Cost:** A pilot stops taking other pilots' nodes earlier, by its notice. The finder's script took 4 minutes, so a test on virtual time replaces it.
- **Tests:** `tests/scheduler/test_notices.py`.
