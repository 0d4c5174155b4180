# One task's end killed another task's detached process

- **Found by:** An independent test of isolation.
- **Symptom:** A task that had raised its soft limits lost its server when a neighbor ended.
- **Cause:** The soft `RLIMIT_LOCKS` was the only mark of a process's attempt, and an orphan with an unknown mark was killed.
- **Fix:** The init also lowers the hard limit by one for each start, which an unprivileged command cannot raise. An orphan that has changed both limits is attributed by its process group.
- **Cost:** A daemon tag is now a range of 2^24 values. An orphan that changes its hard limit and also leaves its process group is still killed when any attempt ends, because it may belong to that one.
- **Tests:** `tests/reproductions/access/other_task_kills_detached_process.py`, `tests/agent/test_rank_exits.py`.
