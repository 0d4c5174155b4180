# A Parsl workflow's apps ran beside the next run if its watchdog had died too

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a kill of all of the workflow's processes, its queued apps ran beside those of the next run.
- **Cause:** Only the watchdog knew the submissions.
- **Fix:** A locked file in Parsl's `run_dir` determines their keys. The next run on that host cancels the submissions
  of each unlocked file before it starts.
- **Cost:** One synchronous write for 100 submissions. Still open: the apps run until then, and a run on another host
  cancels none, because it cannot trust the lock. A lease in the pilot would need a new protocol, and would cancel the
  apps of a paused workflow.
- **Tests:** `tests/peers/test_parsl.py`.
