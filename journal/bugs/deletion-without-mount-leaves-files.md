# A pilot's deletion leaves its files if the leader lacks a mount

**Found by.** A reading of the scheduler's clean-up.

**Symptom.** `pilot delete` succeeded, and the pilot's output stayed for good.

**Cause.** An absent directory counted as deleted, and the pilot was then forgotten.

**Fix.** The pilot stays marked as deleted, and the leader tries again every 5 s until both directories are mounted. The
cost: meanwhile the name stays in use, for at most 60 s.

**Tests.** `tests/cluster/test_deletion_without_mount.py`.
