# After a restore, a result directory that failed once kept an undone result

- **Found by** a reading of the fix for [result directories](restore-leaves-result-directories-inconsistent.md).
- **Symptom.** A result directory was inaccessible for some seconds after a restore. A task that was then cancelled kept `DIR/ID` of its undone success.
- **Cause.** The pilot logged the error and appended `Restored`, so nothing tried again.
- **Fix.** It repeats the failed directories each second, for 30 s in all, before it serves the queue. Each try plans its moves anew, as a successor does.
- **Cost.** Once per restore, a directory that keeps failing delays the pilot's clients by those 30 s.
- **Open.** A longer failure has the old effect. So has a missing mount, which looks like a directory that no task has used yet.
- **Rejected.** Retries beside a running queue would race with its publications, and need a stored list of the tasks that the backup had unfinished. An unbounded wait would let one directory stop the queue.
- **Tests.** `tests/pilot/test_restored_results.py`.
