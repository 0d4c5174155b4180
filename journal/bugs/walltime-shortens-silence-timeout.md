# A rank that had succeeded was `lost` after an outage near its walltime

- **Found by** a reading of the code against `docs/runs.md`.
- **Symptom.** On a local cluster whose agents were all paused for 45 s, a job that exited with 0 within its walltime of 6 s was `failed`.
- **Cause.** A silent rank was lost `node_timeout_s` after the walltime ([rank results](../rank-results.md)). That rule overrode the
  documented timeouts: `node_lease_s` for an independent rank, and `outage_limit_s` if most nodes are silent.
- **Fix.** The rule is removed. The documented timeouts bound every wait.
- **Cost.** A node that dies near the walltime delays the result by up to 18 s more. If most nodes die, the result takes `outage_limit_s`.
- **Remains.** A rank whose node is silent for longer is `lost`, whatever its exit code. That is the promise: a final result never changes.
- **Tests.** `test_walltime_shortens_no_timeout_of_a_silent_rank` in `tests/scheduler/test_supervision.py`. Two tests in `test_handoff.py` and
  one in `test_backfill.py` silenced every node and expected the loss before `outage_limit_s`, against the manual. They now require that
  time, from both sides.
