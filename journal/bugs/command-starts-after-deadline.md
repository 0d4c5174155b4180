# A command could start after its deadline

- **Found by:** The promise check (seed 112), and the exhaustive search of cluster time.
- **Symptom:** An init that was stopped after its check of the deadline started the command when it resumed. In the search, a wall clock that was 1 s ahead, an election, an outage and another election set cluster time back by 1 s, where requests have a margin of 0.5 s.
- **Cause:** Only the init checked the deadline. A replica that had missed a term did not know how far its election had moved time ahead.
- **Fix:** At the deadline the agent kills an init that is stopped and has no child. Heartbeats list the advances of the latest 8 elections, and a new leader adds those of the terms that it has missed. The search no longer excuses a backward error.
- **Not done:** Still open: the agent and the init are both paused between the check and the spawn. Linux has no call that starts a process only before a deadline, so some instruction always follows the last check. A kernel timer that stays armed until the start is confirmed would instead kill commands that had started in time; it was not built.
- **Cost:** About 110 bytes in each commit. After a missed term, cluster time can be ahead by that term's advance.
- **Tests:** `tests/agent/test_rank_exits.py`, with an expected failure for the open part; `tests/exhaustive/test_searches.py`.
