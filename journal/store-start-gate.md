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

## Two members after a power cut

They cannot safely resume by themselves. Take two histories in which members a and c return, and b does not:

1. The power fails, and b's machine is destroyed.
2. c stops at the same instant, a and b acknowledge further writes, then the power fails. a returns with a copy of its disk from
   the first instant, and b is only late.

Each has one faulty disk, which the guarantees allow, and a and c have the same bytes in both. Any rule that starts them in the
first history loses acknowledged writes in the second. `test_two_members_cannot_tell_a_power_cut_from_an_old_disk` builds it.
etcd cannot help: its vote compares only the last term and index of two logs (`raftLog.isUpToDate`), and it notices a shortened
log only if a leader that remembers more is still running (`commitTo`).

| Further evidence | Why it does not suffice |
| --- | --- |
| A survivor that has run throughout | A power cut leaves none. And if it was a follower, it may lack what the other two have committed |
| A counter of starts on the shared file system | A copy from after the latest start has the same count |
| The log's position, stored there periodically | It bounds the loss by the period, and does not prevent it |
| That position, stored before each acknowledgement | It is safe, but a hung file system would then stop every handoff |
| The daemons' latest revisions | The last write's witness is a pilot or a scheduler, which the power cut has ended too |

So the one statement that is missing, "this disk is current", remains the operator's: `store recover`.

## Mistakes

The first version removed whichever member the configuration did not list. A replaced machine that returned with
its old configuration would have removed its own successor. Removal now requires an empty disk and a member that
does not respond.
