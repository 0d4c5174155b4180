# A pilot that the backup lacked started again at task id 1

- **Found by** a reading of the fix for reused task ids. A client that still waited for an id got another task's result.
- **Cause.** Only restored queues skipped ids.
- **Fix.** A new queue skips them too.
- **Cost.** After a site's first restore, the first task of every new pilot has id 500,000,001.
- **Test.** `tests/reproductions/operations/new_pilot_reuses_task_ids_after_restore.py`.
