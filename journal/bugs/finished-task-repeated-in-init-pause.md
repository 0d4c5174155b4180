# A finished task ran again after a pause of the init

- **Found by:** An independent test with paused and killed processes.
- **Symptom:** A task exited with 0 under a stopped init, its node was reclaimed, and it ran again.
- **Cause:** Only the init reads exit codes, and the agent killed it 2 s after the close.
- **Fix:** The agent sends the init SIGCONT with each kill, notice and close.
- **Cost:** One system call for each. An init that a debugger or a freezer holds is still killed after 2 s.
- **Tests:** `tests/reproductions/faults/finished_task_repeated_in_init_pause.py`; `tests/agent/test_containment.py` no longer resumes the init itself.
