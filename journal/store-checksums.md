# A checksum for each stored value

**Problem.** Daemons used what two members agree on. A member that returns from a long pause is sent the Raft leader's database,
so within the minute before the next comparison of hashes it copies a corruption, and two members agree on it. The test read
`rm -r /data/run-18` for `run-17`.

| Option | Verdict |
| --- | --- |
| Compare the members more often | It shortens the window, and a full comparison stops a member's writes |
| A checksum inside the value | Replicas and pilots of 0.5.0 could not decode what new ones write |
| That format, switched on after the upgrade | A site that forgets the switch has no protection |
| One record for each transaction | It can be deleted only when all of its keys are rewritten, which no writer tracks |
| **A second key for each value, in the same transaction** | Chosen. It applies only while both keys have the same `mod_revision`, so a write by 0.5.0 is unchecked and not corrupt |

The first guess was that twice the keys would be too slow for large handoffs. This is the median time of a commit of 150-byte
values to three members, alternating, on a loaded host:

| Keys | Without | With |
| --- | --- | --- |
| 1 | 4.05 ms | 4.07 ms |
| 10 | 4.65 ms | 4.78 ms |
| 100 | 8.5 ms | 10.7 ms |
| 1,000 | 19 ms | 35 ms |

But the ledger packs a commit into keys of 128 KiB, and a pilot writes one key for a batch, so commits are in the first two rows.
A read takes one more round trip. Checksums are read from one member, and a mismatch is confirmed by two, so that one corrupt
checksum stops nothing.

A follower's watch is not checked: it needs two members that agree, and they send recent changes from memory.

## Keys

A corrupt key leaves a checksum without a value, and so does a deletion by 0.5.0. A false alarm would stop the site.

| Option | Verdict |
| --- | --- |
| The key inside the checksum | Released daemons compare the four bytes, and a key that is gone is never read |
| Scan the store for an unchecked value of that revision | Reads everything, and misses a key that became one with a later write, as numbered keys do |
| **Prove that 0.5.0 has not written since** | Chosen. Every deletion rewrites a guard. New writers mark their id in it, and record the revision at which they replace an unmarked guard |

It costs one more round trip for a read that finds nothing, and no write. A key that is older than the latest unmarked writer stays
unchecked, and so does a corrupt deletion, which etcd keeps for about a minute.
