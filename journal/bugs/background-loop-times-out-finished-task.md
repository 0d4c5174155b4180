# A loop in the background times out a finished task

**Found by.** An independent test of the latest fixes.

**Symptom.** A task that exited with 0 and left `(while :; do ps aux | sort | head -3; done) &` held its slot, and failed
as `timed_out` if its time limit fell within the next 10 s.

**Cause.** A pipeline whose first process had just exited made the subshell a filter, and it stayed one.

**Fix.** At one instant, such a pipeline cannot be told from `cat fifo | gzip` after `cat` has exited. So the subshell
still counts as a filter, but only until it starts its third pipeline. One that was seen to read a pipe itself, or a
named pipe in a descendant, stays a filter.

**Cost.** A loop that is examined at that instant counts as a filter for up to two more iterations, and runs for 10 s. A
subshell whose input was never seen can be taken for a loop; see filter-killed-at-third-pipeline.md.

**Tests.** `tests/reproductions/usage/background_loop_times_out_finished_task.py`, `tests/agent/test_output_filters.py`.

**Open again.** CI showed it for 1 of 16 tasks at `c5d1eb89`, after a pass at `37ef1763`, so the script is expected to fail. The likely cause is
`64767996`, since which a loop lives until the time limit and can count as a filter at that instant. That is not confirmed, and no fix was tried.
