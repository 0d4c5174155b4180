# The audit: one rule where calls enter

## Problem

In a trial as a site's administrator, a second administrator drained a node, cancelled a job, and deleted a reservation and another
user's pilot. No event or log named that account, and creating or revoking a token recorded nothing. Slurm has
`sacctmgr list transaction`. Endpoints are added all the time, so a rule that each must remember would soon have holes.

## Changes of the ledger

| Option | Why not |
| --- | --- |
| Pass the actor to each function that records an event | About 20 signatures, and a new endpoint can forget it |
| One extra event for each POST | `drained` would still have no actor. Retries, reads with a body and overload refusals would each cost a write |
| Compare the outbox before and after the call | A record that the step had already saved hides the change, and a call that waits is committed before it returns |
| **A context variable that the dispatcher sets** | Chosen |

`record_event` copies the actor from the context. `save`, `delete` and `mark_nodes_dirty` note the call, and the next step gives one
that has no event a `called` event, in the commit of the change. So a call that changes nothing leaves nothing, and an urgent request
has no additional record. The leader's steps run in their own task, so the planner's reclaims are nobody's.

A pilot's `deleted` event follows the deletion of its data, perhaps under another leader. Its record therefore keeps the actor.

## Changes elsewhere

Tokens are written by any replica, and tasks by a pilot.

| Option | Why not |
| --- | --- |
| A message to the leader | It is lost in a failover unless it is acknowledged and kept, and a leader of 0.5.0 closes the connection at an unknown message |
| A record in the pilot's queue log | Atomic with the change, but the leader would have to read every pilot's log, and tokens would need a second mechanism |
| **An entry in the store, which the leader moves into the log** | Chosen. It needs no leader, and one commit adds the event and deletes the entry |

An `Executor` calls its pilot for each function, so after ten calls of one kind the rest share one event a minute. At first the entry was
written after the change, and the merged one from memory. A SIGKILL of the pilot then lost the record of 2,991 of 3,001 acknowledged submissions.

| Option | Why not |
| --- | --- |
| An entry for each call, which the leader merges | It would read and delete up to a thousand keys a second for each pilot |
| The leader imports a merged entry once it is old | A pilot that replaces it between the leader's read and its deletion loses calls |
| **An open entry that each batch of the queue replaces** | Chosen. The pilot or its successor closes it, and the leader takes it only once that pilot is deleted |

A token's entry is in its transaction too. So the endpoint's own hook is gone, and a test lists the routes outside the ledger instead.
Three runs of 1,000 single submissions, to both versions in turn, took 4.55, 4.42 and 4.30 ms of the pilot's CPU time a call before, and 4.54, 4.43
and 4.33 ms after. etcd took 2.51, 2.49 and 2.61 ms before, and 2.54, 2.47 and 2.61 ms after.

## The address of a relayed call

`X-Forwarded-For` from a replica's address could be forged by any user who can log in there, and the replicas present no certificate
on the HTTP port. They sign the address with a secret from the store instead.

## Cost

Two local clusters of 4 nodes and one replica ran side by side on four cores of a loaded machine, and got each call in turn. One had only the audit,
the reload and the login added. The figures are the CPU time of the serving process in three runs.

| Call | Before, ms | Added |
| --- | --- | --- |
| Urgent request for 2 nodes, until its end (300 in each run) | 18.4 to 21.4 | 0.8% to 1.4% |
| `GET /v1/nodes/NAME` (1,500) | 3.0 to 3.3 | 0.8% to 2.6% |
| Submission of one task, at the pilot (500) | 4.0 to 4.2 | 0.5% to 1.2% |
| An idle second | 45 to 46 | 3 to 5 ms |

The idle cost is two reads of the store a second, for audit entries and revoked certificates, and is part of the scheduler's other rows.
Running the clusters one after the other had shown 3% to 14% for urgent requests, which was the machine's changing load.
