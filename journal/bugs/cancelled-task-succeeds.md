# A cancelled task succeeded and started its dependent

**Found by** an independent test of faults, with a paused agent.

**Cause.** The queue honoured `is_cancel_requested` only for an attempt that would be queued again.

**Fix.** The dispatcher records such an exit as `cancelled` before it writes `Ended`, so stored logs replay as before. A task whose rename has begun can still succeed, so the cancellation is answered only once that task has ended, and with status 503 meanwhile.

**Cost.** An attempt that exits just before its cancellation is accepted loses its result. `test_every_task_gets_one_result` required that no cancelled task has a completed attempt, which was the bug. It now allows one for a task that was active at its cancellation, and requires that such a task ends as `cancelled`.

**Tests.** `faults/cancelled_task_succeeds`, and `test_cancellation_is_not_acknowledged_while_a_rename_can_complete` in `tests/client/test_result_directories.py`.
