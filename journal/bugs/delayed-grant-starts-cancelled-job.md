# A delayed Grant started a cancelled job

- **Found by:** A reading of the code.
- **Symptom:** An agent was paused just before its Grant, and resumed after `job cancel` had returned with a `lost` rank. The command started in 1 of 5 such trials on 0.4.0, and in none of 5 after the fix.
- **Cause:** A job's Grant was valid for `outage_limit_s`, but its rank can be lost after `node_timeout_s`.
- **Fix:** A run's Grant expires `node_timeout_s` after the node's latest report. The agent ignores an expired one, and the leader sends another if the rank is still open.
- **Cost:** A new field in the Grant, and one more round trip after such a delay.
- **Tests:** `tests/agent/test_fence.py`, `tests/scheduler/test_supervision.py`.
