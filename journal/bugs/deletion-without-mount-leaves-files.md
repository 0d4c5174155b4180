# A pilot's deletion leaves its files if the leader lacks a mount

**Found by.** A reading of the scheduler's clean-up.

**Symptom.** `pilot delete` succeeded, and the pilot's output stayed for good.

**Cause.** An absent directory counted as deleted, and the pilot was then forgotten.

**Fix.** The pilot stays marked as deleted, and the leader tries again every 5 s until both directories are mounted. The
cost: meanwhile the name stays in use, for at most 60 s. After that, the store key `pending-file-deletions/QUEUE_ID`
stays until the files are gone, so that a later leader deletes them too. Each leader reads that prefix once.

**Tests.** `tests/cluster/test_deletion_without_mount.py`.
