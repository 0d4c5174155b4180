# The event log, node history and usage

## Problem

The ledger kept its newest 10,000 events and dropped the rest: about 200 urgent requests with 25 victims each.
The events also did not say when an ownership ended. A reclaim recorded only its announcement, and the end of a
loan nothing.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Usage counters in the ledger | No report for a past period. A new record type under `ledger/` also crashes a 0.1.0 replica that wins an election during an upgrade |
| SQLite in `archive_directory` | Its locks are unreliable on a shared file system, and a deposed leader could still write |
| Plain segments of events | "Who owned it then?" reads backwards without a bound, and usage reads all of history |
| Segments that each start with a checkpoint (chosen) | The checkpoint is repeated in every file |

Usage for a period is the difference of two replays, so the same fold answers both questions.

## Details that matter

- The checkpoint commits with the deletion of the events that it covers. A file counts only once the checkpoint has
  passed it. Its name has the writer's term, so a deposed leader replaces nothing, and the history after a restored
  backup supersedes the lost one.
- One `revoked` event for each step names the nodes of all owners. One for each owner would add 25 records to the
  commit on which a storm waits. The fold finds the owner and the reason from earlier events.
- Replays run on the leader's loop in slices of 1 ms with pauses of 3 ms. A thread would hold the GIL for 5 ms each
  time that the loop needs it.
- Wrong first choice: segments of 250 events, to keep the deleting commit short. That makes tens of thousands of
  files a year, and a query lists them all. They now have 1,000.

## The end of a notice

A former owner uses its node during a notice, after the event of the fence. Release 0.5.0 wrote an `emptied` event at the proof, if
the notice had lasted over 1 s and the same leader had seen the node busy. It lost shorter notices and those that ended in a
failover, and a replay guessed from the pilots that still existed how far to read ahead. Compared by reasoning:

| Option | Why not |
| --- | --- |
| An event at every proof | The proofs of one handoff arrive in many steps, and each would commit before the grant |
| The ends inside the next grant's event | A stopped pilot's node may get no next owner for days |
| Charge the whole notice at the fence, and refund at the proof | Ownerships would end in the future, which an older leader misreads in a checkpoint |
| The agent reports when it became empty | Exact in a failover, but the leader still must know which ends are recorded |
| A flag in the node's record, and deferred ends (chosen) | An end during a failover is charged until the new leader has the proof |

The fence sets the flag in a record that it writes anyway. One `emptied` event with the ends of all nodes joins the commit of
the first grant, or follows after 1 s. A notice without a proof ends at its kill time. The fence's event has the notice's
length, which bounds the read-ahead of a replay.

The first version replayed only recorded events, so `usage` and `node history` omitted a notice while it ran and for 1 s after it:
2 node-seconds for a task of 21 s. Recording at the proof would have repaired only that last second. A query now appends
provisional events for the ledger's open notices, and an ownership has no end while its notice runs.

## The work of workers

A killed Dask or Parsl worker counted as a loss of 0. Its whole run time would be as wrong: a worker of ten hours may lose one task
of a second. The pilot now counts the run time and the kills of workers separately, and `usage` has no `killed_slot_s` for a
period with a kill. HTTP omits the field, because clients of 0.5.0 cannot decode null in it. A pilot's own `killed_slot_s` is
required by those clients, so it stays as a lower bound.

## Sizes

A synthetic log of 400 requests for 300 random nodes of 10,000, with 25 victims each: the checkpoint has 60 kB and
a segment 100 kB, so about 5 kB for each request. Random nodes compress worst. The usage query replays every node
of the retained events, and took 2 s on a busy machine; the history of one node took 0.2 s. If that matters, cache
the replayed state between queries.

## A stall between two clock readings

A promise check on a loaded host found three nodes whose history named the next owner 50 ms too early. The processes' own records showed no overlap. For ten seconds
of events, every time was 60 ms early, which fits a leader that lost its core between reading the wall clock and reading cluster time, when it sealed that segment.
The same offset converts the starts of reservations and maintenance windows. It is now the largest of three samples, since a stall can only make one smaller.

## A failover moved earlier events

The stall was the wrong explanation: the check failed again, with ten seconds of events 20 to 60 ms early, just before two restarts of all schedulers
with a stepped wall clock. The ledger's events are in cluster time, and a query or a seal converted all of them with the *present* leader's offset. A leader that
cannot use its wall clock for the downtime takes a bound from its witnesses, so its cluster time is off by their delay, and every unsealed event moved by as much. Reading
one event's time after each of 12 failovers of a real cluster showed it: -32, -13, -13 and -13 ms after the four with a step, and 0 after the others. The ten seconds were the 100 events that the test keeps unsealed. A site keeps
10,000, and schedulers whose wall clocks differ by 0.3 s would move them by about that much.

A long step was the other suspect. It is not the cause: a step reads its time after the messages that it acts on, so a grant's time follows its proof. That
order, and the measured shift of the observed size, are why we conclude that no two owners overlapped. The failed run's record was not kept, and its new owner had written nothing.

| Option | Verdict |
| --- | --- |
| Each event stores its Unix time | A step of the wall clock within a term, even a leap second, would change usage |
| The checkpoint stores each term's offset | It is loaded after the first commits, and a short term would never write it |
| **The counters store the leader's offset. Its successor adds a change below 1 s to a running shift, which each event stores** | Chosen. Earlier events keep their times, and the checkpoint needs no restatement. Only this was built |

If the wall clock really steps by 1 s or more in the same failover, nothing can tell the error of cluster time from the step, and both move the earlier events.

## A wrong wall clock at boot

On separate machines, all heads and agents lost power, and the first leader booted 50,000 s behind. Under its new `clock_id` that change of the offset counted as a lost
outage, which moved no archived time. The later correction counted as a step, which moved all of them for good: `node history --at` covered none of 1,841 earlier ownerships.

| Option | Verdict |
| --- | --- |
| Count both as steps | The history ends up late by the outage. With a clock that is ahead, cluster time takes the error, and only the correction is a step |
| Seal every event at the outage, and stop the corrections there | The next checkpoint misstates each ownership that spans the outage, and denies the seconds before it |
| **Replay on one continuous axis, and convert only the arguments and the answers. Each former `clock_id` keeps its last offset** | Chosen, and the only one built. Usage and the archive's format are untouched |

An era's end lies in a gap of 0.5 s, which `usage` counts as a part of the outage. If the clock was wrong just *before* the outage, that error stays: nothing tells which of the two was right.
