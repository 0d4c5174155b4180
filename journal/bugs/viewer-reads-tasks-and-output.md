# Viewer reads tasks and output

- **Found by:** an independent test of 0.4.0.
- **How it showed:** A `viewer` token reads the tasks, the task output and the run logs of its user.
- **Cause:** The routes required only the role `viewer`.
- **Fix:** They require `user`.
- **Cost:** A program that read tasks with a `viewer` token needs a `user` token.
- **Tests:** `tests/reproductions/access/viewer_reads_tasks_and_output.py`.
