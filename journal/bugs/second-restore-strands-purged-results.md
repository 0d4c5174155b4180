# The restore of a newer backup did not move back the results of purged tasks

- **Found by** an independent test of the operator's tools. It is a regression of [an earlier fix](restore-leaves-result-directories-inconsistent.md).
- **Symptom.** After the restore of an older and then a newer backup, the results of tasks that were purged between the backups stayed in `DIR/.attempts-PILOT/before-restore-*`.
- **Cause.** The first restore moved aside the results of all unfinished tasks. The second looked only at unpurged tasks.
- **Fix.** A displaced result whose name belongs to no unfinished or succeeded task moves back, if its attempt is of the backup's generation or an earlier one and a later generation has displaced it. A restore of only the newer backup would have left it in `DIR` too. The rule also covers a purged resubmission, whose original's id is no longer known. The pilot also lists its recently used result directories, since all tasks of one may be purged.
- **Cost.** The first start after a restore lists those directories too.
- **Open.** A queue does not know a directory whose tasks are all purged and which has left its list of recent ones. Such results must be moved back by hand. The earlier fix stays, because its bug gave a wrong result after a single restore, and this one takes two restores and deletes nothing.
- **Tests.** `tests/reproductions/operations/second_restore_strands_purged_results.py`, `tests/pilot/test_restored_results.py`.
