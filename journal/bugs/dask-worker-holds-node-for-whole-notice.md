# A Dask worker's node was held for the whole notice

- **Found by:** An independent test of the agent's recent fixes. No release had the bug.
- **Symptom:** With a notice of 15 s, an urgent grant and `pilot stop` each took 15.1 s, although the idle worker exited at once.
- **Cause:** The two processes of the [worker's sentinel](dask-reports-subprocess-that-scancel-killed.md) outlived it. They
  block all signals, and a notice awaits each process that blocks its signal.
- **Fix:** The worker starts its sentinel with the agent's function, whose processes die with their parent.
- **Test:** `tests/reproductions/clients/dask_worker_holds_node_for_whole_notice.py`.
