# The store's start gate

## Problem

etcd trusts a member's disk. `test_old_disk_loses_acknowledged_writes_without_the_gate` shows the result: c is
down while a and b acknowledge keys 100 to 199, a returns with an old disk, and a and c serve 100 of 200 keys.
With the gate, the same steps keep 200, for an old and for an empty disk, also with all members down.

## Decisions

**exec, not supervision.** A supervisor could catch etcd's panic on an old disk, but SIGSTOP of its pid would not
pause etcd, and the fault tests depend on that. With exec, two things need another solution:

- *The panic* ("tocommit is out of range") comes from the leader's record of how much the follower had. The first
  plan was to run etcd as a trial child and replace the member if it panicked, which copies the whole store.
  Moving the leadership between the two other members resets that record, and the old disk then catches up
  through Raft. The cost is one leadership transfer for each restart.
- *Promotion of a learner* happens after etcd has started. The gate runs the learner as a child, promotes it,
  kills it and becomes etcd, so no second process outlives the exec. Until 0.3.1 it passed the gate again in between. If
  another member died in that instant, the gate waited for it, and the store had no quorum in 8 of 9 tries. The second
  pass proved nothing: the process had held the directory's lock since the copy began, so the disk could not be old.
  Without it, 9 of 9 tries kept the quorum. The gate waits until the learner itself reports its promotion, because a
  member that restarts as a learner cannot campaign.

**Log positions over the peer address.** While a member waits, its peer port is free. Serving the position there
needs no third port, and the bind proves that the member's etcd is down. A running etcd does not report its last
log entry, so the rule needs only waiting members' positions: a member starts if another waiting member is less
recent. The least recent one can never start without a quorum of the others.

For safety alone that rule does not need the third member to respond. The gate still requires it, because a paused
leader that wakes would crash a member that had started with an old disk, and starting early gains no quorum.

**Generation.** "The backup's generation plus one" issues a generation twice if one backup is restored twice.
Each member therefore records its last restore on the shared file system. Restoring one member and letting the
others join was rejected: the store would acknowledge writes on one disk in the meantime.

## Mistakes

The first version removed whichever member the configuration did not list. A replaced machine that returned with
its old configuration would have removed its own successor. Removal now requires an empty disk and a member that
does not respond.
