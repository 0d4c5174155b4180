# Supervision of runs, and answers that are true

## The problem

Release 0.3.1 was tried from outside, and gave five answers that were not true: an extension succeeded for ranks that then
timed out; a release said `killed` while the rank wrote 30 more rows in 3 s; `not_found` came for a request that had run; a
replayed refusal read as new; and one user's id blocked another's. Besides, a run held all its nodes until its last rank had
ended, so one dead node held the finished ones for 600 s, and a failed rank of a parallel program left the others waiting
until the walltime.

The first two have one root: the leader answered from its own record, which states what it *desires* of the nodes.

## A rank that is being killed

| Option | Result |
| --- | --- |
| A new state `stopping`, of the rank or the run | Rejected. States are literals in stored records and in responses. A leader or an SDK of 0.3.1 could not decode one, and every release would write it during a rolling upgrade |
| The rank stays `running` until its node is proven empty | Chosen. It is true, and needs no stored field: an open rank whose node the run does not own is being stopped |

The proof is stored in the step that applies the clean report. Otherwise the node could be granted again before the record
is written, and a new leader would wait for a proof that has passed. That costs one write of the run's record for each
step of a stop.

## The first cause

The first design ended a world with the first reported failure. But when a machine dies, its peers fail within
milliseconds on a reset connection, and the leader notices the silence 12 s later. The report would blame an innocent rank,
and `--restarts` would never fire. So the nodes are fenced at once, and the verdict waits until every rank is proven ended or
is lost. A loss is dated back to the node's last report. A test found that after a failover this date was the election,
which came after the peer's error; a node that the new leader has never heard is now dated `node_timeout_s` earlier.

Timestamps of failures from the agents' clocks were considered, and left out: the nodes of a world already agree on one
phrase for its first failure, and for other ranks the order of arrival is off by one network delay.

## Silence

"A world ends within `node_timeout_s` of silence" conflicts with "no outage kills a command": a leader that is cut off sees
every node as silent. Counting quarantined nodes does not tell the two apart, because heartbeats are spread over 4 s, and the
first node expires while the others still count as live. The rule compares the nodes that have reported within
`node_timeout_s - heartbeat_interval_s` with those that have fallen silent within `outage_limit_s`. It holds for two more
timeouts after the outage, because nodes reconnect one by one. The price: if most of a cluster really dies, worlds end only after
`outage_limit_s`.

An independent rank has no such hurry, and declaring it lost discards a result that may still come. It is lost after
`node_lease_s` only when it alone delays the run's result, and it is not killed. One timeout for all cases would have failed a
ten-hour job on one node for a network fault of a minute.

## Finished nodes

The agent keeps an exit code only until its next Grant. So the commit that frees a node must store the code, which the former
delayed write (1 s) did not guarantee. Fencing at each report would interleave the revocations of a short command with the
starts of its other ranks. Nodes that finish within 0.2 s therefore share one commit.

## Runs that have left the history

| Option | Result |
| --- | --- |
| A larger history | Every new leader loads it, so it lengthens each failover |
| A key for each ended run, read on demand | A read of the store in front of every urgent request |
| A search of the event archive | Reads files, and the archive is optional |
| Summaries of 4 fields, 50 to a record | Chosen. 50,000 take 1,000 keys. Their prefix is one that 0.3.1 does not load |

A retry of an expired id used to run the command again. A digest of the content now refuses it, and the same digest lets an
ended run drop its environment.

## The missing program

| Option | Result |
| --- | --- |
| Check on the client | Refuses a program that exists only on the nodes, and hangs with the client's file system |
| Check on the leader | The same, and it sees yet another machine's files |
| Check on the victims, before the kill | Adds a fork and a lookup on the shared file system to every handoff |
| A lookup on the client that nobody waits for, and the nodes only if it has not found the program | Chosen |

The client's thread runs during the request for the clock, so a program that it finds adds no round trip. On a node the lookup
runs in a child under the user's account: as root it would tell users which files exist in others' directories. Not covered: a
program that only the client has, and a missing interpreter or library.

## Pilots

A queued pilot cost 34 MiB, and now costs none (the reproduction measures 0.0 MiB): its process starts with its nodes, with a
client's call, or when at most eight entries are queued, which keeps the usual start as fast as before. Deletion has two phases,
because a process that still writes could leave keys behind a deleted record. A default retention for results was rejected,
since "results stay readable" is a promise; only pilots without any task expire by default.

## What the checks taught

- The simulator's first rule let any coupled run be stopped in a seed with node faults, which turned `firm_command` off for half
  of the runs. It now needs a fault of one of the run's own nodes, or a failed rank.
- A planted bug that acknowledges every extension was caught only if the node then timed out, which some sequences of seeds never
  reached. Comparing the answer with the Grants that the agents have received catches it in the first seed.
- Storing the client's send time in the request, to recognize a replay, would have made a leader of 0.3.1 reject a retry as other
  content. The record now has a separate field, which that release ignores.
- In two runs of the promise check, 26 restarts and 22 acknowledged extensions broke no promise. Only 4 coupled failures could be
  timed there, because nearly every other one overlapped a fault of a scheduler or of the store.
