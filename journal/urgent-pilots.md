# Urgent pilots

## The problem

Urgent work was one command of a fixed size. A trial as a beamline's scientist had a grant in 0.1 s and the first result after 21 s. The queue,
Python functions and warm workers belonged to pilots, and on a full cluster `pilot start --priority 100` was planned for 12 h later. A request
grew only by a second request, and under `--once` it could give back no node.

## One mechanism

| Option | Outcome |
| --- | --- |
| A deadline in the pilot's record, with its own demand | The intake, ids, quota, reservations, refusals, failover margins and the answer would each need a second case |
| `min_nodes` as the firm part | A floor is a count, so no node is charged to a reservation, and the site caps floors |
| Loans as the firm part | A loan is not counted toward `nodes`, needs a worker's minimum time, and is extended |
| **A run without ranks, whose commit grants to the pilot** | Chosen. All of the first row applies unchanged |

A firm node has `Owned.request`. The availability index files it under that request, so the planner, the reservations and the usage see an urgent
command. Only the pilot's floors subtract these nodes. The commit of a resize moves all firm nodes to the new request, so a pilot has at most
one granted and one pending request.

**The nodes that a pilot already has.** Without a rule, a resize would take its own pilot's nodes as the cheapest victims. Counting them as ready
nodes of the handoff would have changed the selection, the floors and the handoff's invariant. Instead they become firm at the submission, as far as
the timeline allows, and the demand is the rest. A refusal reverses that. The cost: until its answer, a resize keeps them from a request of a higher priority.

**The answer.** The commit is no proof that tasks can run, so `granted` waits for a `Renew` that names no unattached node. A late one leaves the nodes
with the pilot and the answer `unavailable`. Taking them back would kill tasks for nobody.

## What the checks found

The oracle ran 15,000 seeds with these features, and the fault simulator 820. The simulator found nothing. The oracle, a real cluster and reading found:

- A resize that could never fit waited for its deadline, because its own firm nodes counted as possible.
- A resize was granted in the last second of its pilot's walltime, after its kills. Its deadline is now at most half of the remaining time.
- A resize counted a firm node that was already lost.
- A queue entry was not planned again after a starting one had lost its nodes to a request.
- After `release --node`, `exec --all` inside the run failed: the first node had the addresses of the start. It now gets them again with its Grant.

A series of scans from the manual (`test_urgent_series.py`) passed with 8 seeds of 9 faults each. Trying its commands in other orders found:

- A repeated `start` with another id got the pilot's stored answer: `granted` with a lost node, or with 2 nodes for `--nodes 4` after a start with
  `--min-nodes`, under an id that `urgent show` did not know. A conflict would have been less code, but a script that runs twice would fail. It is now a resize.
- `urgent release` of a request that a resize had continued succeeded and freed nothing. It is now a conflict that names the latest request.
- A resize that added nothing to the quota skipped the limit on priorities, although it can replace lost nodes.

[Changed later](needless-kills.md#loans-reservations-and-preempted-jobs): a preempted job of 3 nodes was planned for 12 h later, because a shrunk pilot regrew on its nodes as they came back one by one.

## The first task

`urgent_pilot.py --nodes 400 --pilots 10 --count 6 --pause 1.5`: 300 real agents taken from busy pilots on 32 idle cores. Medians of three alternating runs, in seconds.

| | Commit | Attached | A task on every node |
| --- | --- | --- | --- |
| A new Python process for the pilot | 0.104 to 0.109 | 1.06 to 1.16 | 1.16, 1.22, 1.26 |
| A spare process that has done its imports | 0.094 to 0.107 | 0.69 to 0.74 | 0.79, 0.81, 0.85 |

The guess was that the process's start is the bottleneck. It was 0.4 s of 1.2 s, and the target of 0.5 s is missed. The other 0.6 s pass while the pilot
connects to its agents. For 55 nodes on 4 cores, each connection cost it about 1.2 ms on the event loop and 6 ms in the handshake threads, with OpenSSL 3.0.
Not built: connecting while the victims exit would hide at most the 0.1 s of the handoff without a grace, and a spare that stays connected to every agent
would cost each service host a connection for each node. A fork of the service host was not tried, because that process imports none of the pilot's libraries.

### Where the connections' time goes

The guess was cryptography. With the test machine's P-384 a handshake costs each side 6 ms, and 1.9 ms with P-256, so 8 threads need 0.23 s for 300.
The same benchmark at `90a19a66`, with timestamps in the pilot and six variants in turn, refuted it. Each row has 9 pilots from three runs, in seconds.

| Variant | A task on every node: median (range) |
| --- | --- |
| Unchanged, with 8 handshake threads | 0.82 (0.81 to 0.92) |
| Dial while the queue is recovered (`90a19a66`, removed). The first dial is at 0.140 instead of 0.167 | 0.83 (0.81 to 0.87) |
| That, with 16 threads | 0.84 (0.80 to 0.89) |
| That, with 28 threads | 0.87 (0.81 to 0.88) |
| That, with 16 threads, and threads for the handshakes with the schedulers | 0.86 (0.78 to 0.93) |
| That, with 16 threads and P-256. The pilot uses 1.3 s of CPU time instead of 2.2 s | 0.83 (0.80 to 0.90) |

So the product still leaves the group to the site's OpenSSL configuration. A pool with one future for each step instead of three saved the loop 0.1 of 0.78 ms
for each connection. It was not kept: its failed handshakes would leave reference cycles in the schedulers, which freeze their heaps.

From the first dial to the last attachment took 0.57 s. The event loop computed for 0.28 s, waited for a core for 0.06 s, and **slept for 0.22 s**, and the first
connection opened only after 0.25 s. One cause is the kernel's descriptor table, which starts with 64 entries. In a process with threads each doubling waits for
an RCU grace period, and 300 sockets need three. In a pilot of 55 nodes on a loaded machine, the `socket()` call for descriptor 64 took 14 to 44 ms (6 pilots).
A pilot now grows the table at its start, a spare before it has work, and that call takes under 0.1 ms (6 pilots). **The gain at 300 nodes is not measured.**
It is at most the 0.22 s, which include waits for the GIL, so the target is still missed. The variants above all had these stalls, which may have hidden a gain.

The floor is about 0.4 s: 0.1 s for the commit, 0.19 s for the 6 core-seconds that the whole machine uses during the connections, and 0.1 s from the last
attachment through the client's submission to the last task. With the loop's 0.28 s in place of the 0.19 s it is 0.48 s. That time is spread over asyncio's
socket calls, futures and timeouts and the three messages of an attachment, with no large item.

## `--until-success`

Ending the pilot at the first exit with 0 would kill workers that still save their results. Replacing workers until all exit at once restarted a finished training
on every node. So a success uses up its place on its node. A successor counts the successes from the queue's results: a count in the stored spec could lag behind them.
