# A corrupt member, lost renames and the default etcd

## One changed byte

bbolt, etcd's database, has no checksum on its data pages. A byte was changed in a queued job's command on one stopped
member. The member started, nothing was logged, and a new scheduler leader loaded the changed command from it.

| Option | Why or why not |
| --- | --- |
| etcd's periodic or compaction check | In 3.5 it raises the alarm `CORRUPT` with member id 0, and every member then rejects reads and writes. One bad disk would stop the cluster |
| etcd's check at start | It fails on any difference from any peer, so a healthy member cannot start beside a corrupt one |
| Only our own periodic comparison | A leader that loads the ledger before the next comparison still gets the wrong command |
| A checksum in each value | It also covers a single member. But 0.3.1 cannot read such values during a rolling upgrade, and a key that is missing from a range has no checksum |
| A second member confirms each read, and the leader compares hashes (chosen) | No change of format. A read costs one more round trip, and its data travels twice |

The confirmation is a serializable read at the first answer's revision, so it needs no quorum round. It runs while the
next page is fetched. The first page goes to both other members at once: in a failover one of them is often dead, and a
hedge would add 0.4 s. Reads of guards are not confirmed. They are on the election's path, and a wrong guard makes a
claim fail.

A hash at the latest revision scans the database under a lock that stops the member's writes. From 3.5 on, each compaction
leaves the hash of everything before it, so the regular check asks for that and costs nothing. A difference is confirmed
by a scan before a member is removed.

Removal is the only way in which a client can stop a member from answering, and it also repairs it: the start gate already
treats a disk of a former membership as empty. A corrupt Raft leader first hands over, because before 3.5.36 a leader that
removes itself can answer a read with a stale index.

On a local cluster with 4,356 tasks, a byte of a queued command was changed on one member and all schedulers were
restarted. The new leader logged the difference and had the right command. It removed the member at its first check, the
member rejoined after a restart, and the gate passed. The 90 s of load before that removed nobody.

## Renames without a sync

Before 3.5.37 etcd renames a defragmented database to `db`, and a received one to `INDEX.snap.db` and then to `db`,
without syncing the directory. If a power loss undoes that, `db` is the former file. That is harmless while the log still
covers the difference. After the next Raft snapshot it is not: etcd deletes `db.tmp.*` at start, finds no database for the
snapshot, and panics. All three members can be in that state, because we defragment them within 15 s.

| Option | Why or why not |
| --- | --- |
| Sync the directory after our `Defragment` call | The caller is a scheduler on another machine |
| A process beside etcd that syncs on inotify events | It shortens the window, and does not close it. A member would be two processes |
| `chattr +D` on the directory | It depends on the file system |
| Defragment only at a member's start | A full store must be defragmented while it runs, and received snapshots remain |
| Repeat the rename at the next start (chosen) | etcd has synced the file itself, so it exists under one of its names |

The right file is the one whose applied index covers the last snapshot. No tool of etcd 3.4 or 3.5 prints that index, so
`lost_renames.py` reads it from the file. It does so only if a file with a former name exists. The test builds each of
the three states from a real defragmentation and a real snapshot. Without the repair, etcd exits. No real power loss was tested.

## The default build

conda-forge has only 3.4.16. Debian 12 has 3.4.23, Debian 13 has 3.5.16, and the next release has 3.5.30, which needs only
the C library of Debian 12. An earlier entry said that Debian's packages need root. That was wrong: `apt-get` works for any
user with a private state directory, verifies the signatures, and `dpkg-deb` unpacks. The mirror is the machine's own, so
it also works behind a proxy. Other distributions have no Debian mirror or keys, and keep 3.4.16, for which the client's
workarounds stay.

The cache directory has a new name, because daemons of 0.3.1 may still start the program in the old one. The version stays
below 3.6, which cannot follow 3.4.
