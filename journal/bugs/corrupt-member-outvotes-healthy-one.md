# A corrupt database spread to a starting member, and the healthy member was removed

- **Found by** an independent test of the operator's tools.
- **Cause.** The start gate moved the Raft leadership without comparing the two running members. The corrupt one sent its database as a snapshot, and the two copies were the majority.
- **Fix.** The gate compares the leader with a follower: by hash, and key by key if the hashes differ or are not comparable. Its own database file decides a difference, or else the members' checksums do (the ledger rewrites its records, so an absent member often lacks the write), and the healthy member leads. Without such evidence it starts only if it will replay the Raft log, and otherwise waits. It removes no member and copies nothing before that.
- **The same mistake elsewhere.** A member that returns from a pause or a partition passes no gate. While two members differ, the scheduler removes such a member if it lags by 2,500 entries, so that it must.
- **Cost.** Each start of a member reads the databases of two others once. A difference that the starting member cannot decide needs the operator.
- **Remains.** A lagging member that returns before the next comparison, within a minute of the corruption, copies a corrupt leader. An election can still pick the corrupt member between the gate and the snapshot. etcd refuses to remove a member while only two run.
- **Failed attempt.** A change of etcd's `--snapshot-count` was tried against that copy, and failed.
- **Tests.** `tests/reproductions/operations/corrupt_member_outvotes_healthy_one.py`, `tests/store/test_integrity.py`.

The script once exceeded its limit of 300 s. Its 11,000 entries took 80 s as serial commits of the ledger, so concurrent writes now make them. No separate review has checked that change.
