# An open step turned a success into a timeout

- **Found by:** An independent test of the scheduler.
- **Symptom:** A `job exec` was still open when the command exited with 0. The job held its nodes until the walltime, and then failed.
- **Cause:** The agent reported the ranks' end only after the step server had exited, and that server waited for every step.
- **Fix:** The server waits for no step of a `--once` run, and otherwise only for steps that ranks have started. If it is killed after the ranks have exited, their exit counts.
- **Cost:** A step from outside is killed on a node when the command ends there. `test_step_ends_with_its_client` had expected it to hold the node, against the promise that the node goes back at once.
- **Tests:** `tests/reproductions/scheduler/open_step_turns_success_into_timeout.py`, `tests/launch/test_steps.py`.
