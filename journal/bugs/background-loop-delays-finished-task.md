# A background loop delays a finished task by 10 s (open)

**Found by.** An independent test of recent fixes.

**Symptom.** A task of 0.7 s that left `while true; do date | parse; done &` ended after 11 s. A job whose step left that loop
reached its walltime of 8 s.

**Cause.** Once `date` has exited, the loop looks like [a subshell that is still writing results](filter-killed-at-third-pipeline.md),
which gets 10 s.

**Open.** The earlier rule, which killed it at its third pipeline, lost the output of finite loops in tasks that succeeded. That
is worse than the delay, so it was not restored. The script must kill its loop.

**Test.** `tests/reproductions/usage/background_loop_delays_finished_task.py`, which is expected to fail.
