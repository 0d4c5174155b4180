# Store calls, fenced writes and the election

## Problem

A frozen member accepts a call and never responds. A timed-out transaction may have committed. A store outage
stops the leader's heartbeat just as the leader's death does.

## Decisions

**Hedged calls instead of short deadlines.** With a 200 ms deadline and rotation, a store that needs 300 ms
completes nothing, and an overloaded machine has shown p99 above 300 ms. So the first attempt stays in flight while
the next member is tried. Hedging needs requests that are harmless when they arrive late, so plain `put` and
`delete` are guarded too: a member that wakes must not put a revoked token back. With etcd's leader paused, the
longest commit took 0.81 s in each of five runs; killed, 0.67-0.91 s. Only hedging was built and measured.

**The guard is read in the transaction's failure branch,** so resolving a timeout costs no further round trip.

**A new incarnation compares the guard's value, not its revision.** A comparison of revisions can lose every race
against an old incarnation that commits continuously. The value starts with the big-endian incarnation, so "less
than mine" succeeds in one transaction.

**Silence counts only between successful reads,** at most 100 ms for each. Counting elapsed time deposes the leader
after every store outage longer than 1 s. Restarting the count after each slow read never detects a dead leader on
a slow store. With the cap, 0 of 15 store faults (leader killed, leader paused, all paused for 2 s) deposed the
leader. The cost: when both leaders fail at once, takeover takes 1.4-1.7 s, where a prototype that counted elapsed
time took 1.01-1.04 s. The scheduler's leader alone is replaced in 0.97-0.99 s.

**A candidate clears space alarms.** At etcd's quota the heartbeat fails too, so there may be no leader to compact.
