# The loss of a node whose log hung repeated a job that had succeeded

- **Found by** an independent test of recent fixes.
- **Symptom.** While `output_directory` hung, a node was lost 5 s after its command had exited with 0. The rank became `lost`, and the job failed or ran again.
- **Cause.** The agent [withholds the exit code](log-wait-hides-exit.md) for up to 10 s. The leader had it as `pending_exit`, but applied that only before a cancel.
- **Fix.** The leader also applies it when the agent disconnects, or has been silent for `node_timeout_s`. The latter alone failed, because a disconnection deletes the report.
- **Cost.** Such a rank's log is reported as incomplete, even if the node returns and completes it. As before, a rank is lost if the present leader has had no report of its exit.
- **Tests.** `test_silent_node_keeps_its_pending_exit` in `tests/scheduler/test_supervision.py`, `tests/reproductions/runs/node_loss_with_hung_log_repeats_job.py`.
