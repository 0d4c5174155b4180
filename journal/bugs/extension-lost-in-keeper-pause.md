# A paused keeper lost an acknowledged extension

- **Found by:** An independent test with paused and killed processes.
- **Symptom:** `urgent extend` succeeded, and the command was killed at its former walltime.
- **Cause:** The agent confirmed the new version before the keeper had moved the kernel timer.
- **Fix:** The agent sends the keeper SIGCONT with each later deadline, and the keeper acknowledges it. A run's report confirms no version until then.
- **Cost:** A packet and a signal for each change of the timer, also for each renewal of a node lease.
- **Tests:** `tests/reproductions/faults/extension_lost_in_keeper_pause.py`, `tests/agent/test_rank_exits.py`.
