# A finished task ran again after a pause of the init

- **Found by:** An independent test with paused and killed processes.
- **Symptom:** A task exited with 0 under a stopped init, its node was reclaimed, and it ran again.
- **Cause:** Only the init reads exit codes, and the agent killed it 2 s after the close.
- **Fix:** The agent sends the init SIGCONT with each kill, notice and close.
- **Second fix:** At the end of a node lease, that close came no earlier than the kernel timer's SIGKILL. The agent now also sends SIGCONT 1.5 s before that timer.
- **Rejected:** A SIGCONT from the keeper, which would cover a paused agent too. If all of a node's processes are paused, the init would then fail the paused tasks and ranks for their time limits, instead of leaving them `lost`.
- **Open:** An init that gets no core, or whose agent is paused too, until the lease ends.
- **Cost:** One system call for each. An init that a debugger or a freezer holds is still killed after 2 s.
- **Tests:** `tests/reproductions/faults/finished_task_repeated_in_init_pause.py`, `tests/agent/test_starvation.py`; `tests/agent/test_containment.py` no longer resumes the init itself.
