# Retries that waited for one busy node kept all other nodes idle

- **Found by** an independent test of tasks. Three nodes idled, and no later task started, for as long as one long task ran.
- **Cause.** A last attempt waits for a node on which the task has not failed. Such tasks filled the launch window, and a node looked at only its first 65 tasks.
- **Fix.** The window keeps retries in a list of their own, which its size does not count. A node looks at the first tasks of both lists, and at another part of the retries each time.
- **Cost.** The window has no bound on waiting retries. The last attempts themselves still wait for that node.
- **Tests.** `tests/reproductions/tasks/waiting_retries_block_queue.py` and `tests/pilot/test_blocked_tasks.py`.
