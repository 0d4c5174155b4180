# Tasks through an outage of all head machines

## Problem

Only the leader and the pilot renewed a node's lease. If both were down for 30 s, as in a reboot or a power cut of the head rack,
every running task of the site was killed, although each of the two failures alone is survived for 10 minutes.

The node cannot simply wait. To it, that outage looks like a partition, after which the pilot runs its tasks elsewhere, and two
attempts must never overlap. Any fix needs either one timeout for both cases, or a third party that both sides consult.

## Options

Only the last was built. The times follow from the default timeouts.

| Option | A silent node's tasks are queued after | Why not |
| --- | --- | --- |
| As before | 48 s | |
| A lease of `outage_limit_s` | 10 minutes | Nodes fail far more often than all head machines. It is also only a setting |
| The node extends its lease if its connections were closed or refused | 48 s | A firewall's rejection looks the same, so it is unsafe. A power cut closes nothing |
| A pilot that shuts down grants a long lease | 48 s | It covers only a planned restart |
| Other agents as witnesses | 48 s, or 10 minutes if its witnesses failed with it | It needs connections between agents, and a stored set of witnesses that changes with each reclaim. A pilot of one node has none |
| **A permit on the shared file system** | 48 s, or 10 minutes if the pilot cannot write there | |

## Decision

A node whose lease has under 40% left checks its grant's permit in `output_directory`, and extends the lease from the start of that
check, for at most `outage_limit_s`. The pilot revokes the permit of a silent node that the scheduler has taken away, and counts the
lease down only from then. Without a fault, nothing touches the file system but one `mkdir` when a pilot's process starts.

- **A check is `mkdir` and `rmdir`, and a revocation makes that directory non-empty.** Testing for a marker file would be unsafe,
  because an NFS client caches a missing name for up to a minute. Only the server can answer a removal. On NFS 4.2 with two caches, the node's
  next check failed after each of 49 revocations, a restore and a deletion. A check that precedes the pilot's `mkdir` does cache that absence,
  which only denies the permit for a while. Lustre was not tried.
- **A missing mount is safe.** The node creates no parent directory, so it has no permit, and the pilot's revocation fails.
- **A restore** forgets grants, so its pilot deletes the permits of all earlier generations at once. The model in the tests first
  lacked that step, and the test of a restore beside a partitioned node found the overlap.
- **The pilot opts in** through `Attach`, which also carries the timeouts that both sides use. A pilot of release 0.5.0 revokes
  nothing, and its nodes extend nothing. Agents are upgraded last, so no such process succeeds one whose nodes use permits.
- A cluster inside one Slurm job uses no permits, because the next job relies on the short lease.

The same rule keeps a long notice alive while the pilot is down. If the file server restarts together with the head machines,
the tasks still end after `node_lease_s`.

## A lost service host

Its pilots' calls stalled for 10 to 14 s, because only `pilot_lease_s` replaced a process, and a long poll noticed nothing at all.
Replacing a process is always safe, since the store fences it. The lease is long only so that a busy or paused one is not restarted in vain.

| Option | Why not |
| --- | --- |
| A lease of 1.5 s | A long snapshot, a stall of the store or a busy leader would restart every pilot |
| The end of the host's connection | A lost machine closes nothing |
| TCP's acknowledgements, as for agents | They miss a frozen host, and do not show whether the leader is the one that is cut off |
| **Ask all hosts when a pilot is silent** | |

After 1.25 s without a renewal, the leader sends each host its list twice, 0.2 s apart. If another host answers both times, and
neither the pilot's host nor any of its pilots does, the process is replaced. Clients test a pilot's connection with keepalives.
With all packets of the host dropped, a submission and a long poll returned after 2.2 s in three runs on four cores, of which 0.5 s
are the new process's imports. Beside four simulator processes on those cores they took 3.0 s. On the test runner's
share of a host with a load average above 100 they took 8 to 16 s, of which the new process's start took up to 11 s.
A host that still answers the leader, but is cut off from the nodes or the store, is left as before, after 17 and 24 s.

## A hung shared file system

Task starts fell by 87% beside a stream of requests, although the tasks wrote nothing there. Each rank's exit code waited up to 10 s
for the sync of its log, and the run kept its nodes meanwhile. A shorter wait would mark the logs of a merely slow file system
as incomplete. So the two are separated: after 0.25 s the agent reports the exit, the leader frees the node, and only clients wait
for the log, as they already did for stopped ranks. That replaces the special cases that applied such an exit before a cancellation,
a disconnection or a loss. The cost is that a job which runs after this one can start before the log is saved. At first the wait was
only in the leader's memory, so a failover marked complete logs as incomplete. It is now stored with the rank's end, and the agent repeats the result.

Ten nodes of two slots ran tasks of 0.3 s, beside one request a second for three nodes with a deadline of 1 s (one run of 14 s each):

| | Tasks a second | While it hangs | Granted while it hangs |
| --- | --- | --- | --- |
| Before | 52.9 | 10.8 | 6 of 14 |
| After | 51.0 | 48.0 | 14 of 14 |

## Review

An independent reading found no overlap of attempts within the assumptions, of which two were unstated: the order of an upgrade, and one
`output_directory` that loses no acknowledged change. Of 24 faults planted in these changes and in the leadership's, the tests on virtual time
missed 9, among them a failed revocation that counts as complete and an agent that ignores a failed check. Each now has a test.
