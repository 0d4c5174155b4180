# The results of accepted tasks filled the store, and every handoff stopped

- **Found by** an independent test of the operator's tools.
- **Cause.** Only submissions checked the store's usage.
- **Fix.** A pilot with unfinished tasks reads the usage twice a second, and starts no task above 90% of the quota. The tasks' wait reason says so.
- **Cost.** Those reads, and idle nodes until a purge.
- **Test.** `tests/reproductions/operations/accepted_tasks_fill_store.py`.
