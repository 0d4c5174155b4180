# The ledger, epochs and the commit loop

## Problem

The starting design had an epoch of (generation, leader term, sequence), followers with a warm copy of the
ledger, and separate Reclaim, Confirm and Rescind messages. Each part costs code, and the question was which
of them safety needs. The options below were compared by reasoning; only the chosen ones were built.

## Decisions

**An epoch is one integer.** The counter is part of the ledger, and no epoch leaves the leader before the
transaction that raised the counter has committed. A deposed leader therefore only ever sends epochs that its
successor has read, and the term adds nothing to the order. The generation stays, in the high bits, for
restored backups. Site scripts can compare `NODELEASE_EPOCH` as a number. Rejected: the triple, which needs
parsing everywhere; and term and sequence packed together, which does not fit the 53 bits of a JSON number.

**One loop: step, commit, send.** Handlers change memory at once and note what changed. A step turns the
notes into one transaction and the messages that may follow it. Whatever arrives during a commit shares the
next one, so 300 Clean reports cost no 300 commits. If a commit fails, the whole state is discarded; there is
no undo code. Rejected: a transaction for each request with rollback in memory.

A consequence that is easy to miss: the substitution timer must not run while a Revoke waits for its commit.
Otherwise an etcd election of about a second looks like 300 dead nodes, and kills 300 more. The timer starts
at the step after the one that sent the question.

**Followers keep no copy.** A new leader reads the ledger with one range query, which the store measurements
put at 14 ms for 10,000 keys, against a failover of 1 s. What is expensive to rebuild is the TLS connections,
and those are kept warm. Followers redirect clients.

**Silence ends no ownership.** The first sketch fenced a node after missed heartbeats. A leader that is cut
off from the agents but not from the store would then kill every task when the partition heals. Now silence
only makes a node ineligible, and the pilot, which has its own connection, releases what it cannot reach.

**State instead of commands.** A pilot gets its whole `Allocation`, and an agent its whole grant or
revocation. Failover, reconnection and a backed-up queue then need no code of their own: the leader sends the
present state once for each connection and version.

**Open offers are not stored.** A failover rescinds them, which the rules allow. Only a confirmed outcome is
stored, in the transaction that grants the nodes, so an unknown offer id always means "rescinded".

**An ended pilot's results are served by a pilot process on demand,** with no nodes. The alternative was a
second reader of the queue's log inside the scheduler, which would put task data on the leader's event loop.
