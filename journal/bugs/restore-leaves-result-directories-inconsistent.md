# After a restore, result directories disagreed with the queue

- **Found by** an independent test of the operator's tools, as two bugs.
- **Symptom.** A task that was cancelled after a restore kept `DIR/ID` of its undone success. After the restore of an older and then a newer backup, a task was `succeeded` without `DIR/ID`.
- **Cause.** Only the start of a new attempt moved an undone result aside, and nothing moved it back.
- **Fix.** Before it appends `Restored`, a pilot moves the results of its unfinished tasks aside, and moves back the absent result of a recorded success. It reads the inodes, makes a fenced write, and moves only those inodes, so a replaced incarnation does not take a successor's result. Moving aside at the new attempt's success was rejected: a failed task would keep the earlier result.
- **Cost.** The first start after a restore reads every entry of the queue, and lists each result directory. Undone results leave `DIR` at once.
- **Open.** It needs the extended attribute that proves a result's origin, which NFSv3 lacks. A failing directory is [retried only for 30 s](restore-skips-failing-result-directory.md).
- **Tests.** `tests/reproductions/operations/second_restore_lacks_published_result.py`, `tests/reproductions/operations/restore_keeps_result_of_cancelled_task.py`, `tests/pilot/test_restored_results.py`.
