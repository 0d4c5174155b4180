# A restore gave the time since the backup to the backup's owners

**Found by** an independent test of the operator's tools. A pilot was charged 20 s for 1 s, and the history named it while a job ran.

**Cause.** The restored grants ended with an ordinary event at the time of the restore.

**Fix.** A `backup_ended` event at the time of the backup's last commit ends them, and a `restored` event follows. `node history --at` between the two is an error.

**Cost.** Nobody is charged for that period.

**Tests.** `tests/reproductions/operations/restore_invents_ownership.py`, `tests/scheduler/test_event_log.py`.
