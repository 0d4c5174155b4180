# Steps that change every node, and the shift at its full load

## The problem

A request for all 100,000 nodes has three steps that each read or change every node: the plan with its probes, the fence, and the grant.
With its commit such a step exceeded `authority_timeout_s`, so the leader lost its term. And the shift had never run with 10,000 waiting
jobs, 7 slots and 1,700 tasks a second.

## The term

| Option | Numbers | Verdict |
| --- | --- | --- |
| A grant in slices | | Not built. It needs a stored state between `starting` and `running`, which a new leader must complete or undo, and the plan of such a handoff stays linear |
| A fence in slices | The largest step would fall from 0.9 to 0.6 s of CPU time (an estimate), and each slice needs a plan | Not built |
| A thread that commits heartbeats during a step | | Not built. It would keep the term of a leader that loops for ever |
| A longer `leader_timeout_s` | 3 s lost no term | It delays the replacement of a leader that blocks |
| **An empty commit before and after a large one** | The step and its commit no longer share one timeout | Built |
| **An allowance of 50 µs a node for a leader that computes** | 8 s at 100,000 nodes, 3.2 s at 4,000 | Built. A lost machine, a stopped process and blocked I/O are detected as before |

So **the steps still grow with a run's size,** by about 10 µs a node, and the xfail in `test_plan_cost.py` stays. The timeout grows five times as fast.

Safety never depended on the end of the term. A table's `Authority` still ends after `authority_timeout_s`, and a step whose heartbeat is overdue
delivers nothing before a guarded commit. 400 seeds of the fault simulator passed with an allowance of 5 s.

## Each change by itself

CPU time of the state machine with the encoding of its records, on the site of `leader_shift.py` with 100,000 nodes. The three commits ran side by side
on a loaded machine, three times. A first comparison of runs at different times showed a gain of 30% for the shift, which was mostly the machine's load.

| | `6e6e3f6b` | `ef2df785`: handoffs, fences and the index by set | `89460837`: other features, and the next two changes |
| --- | --- | --- | --- |
| A shift of 30 s with 10,000 jobs, s | 21.8, 19.0, 20.4 | 19.0, 16.6, 16.6 | 19.6, 17.5, 17.7 |
| Its longest step, ms | 265, 245, 248 | 269, 195, 213 | 119, 105, 98 |
| A request for every node and their return, s | 12.2, 11.6, 10.5 | 9.6, 8.4, 8.2 | 9.1, 9.1, 7.9 |
| Its longest step, s | 1.5, 1.4, 1.4 | 1.3, 1.1, 0.9 | 1.2, 1.2, 0.8 |

- **A plan extends at most about 1,000 loaned nodes.** The extension of 6,000 was the shift's longest step. The same limit for new offers was
  tried: they are shared among all pilots, so it doubled the offers from 2,281 to 4,381.
- **Reports that differ only in a node's own fields form one set.** Real ranks differ in their usage and log sizes, which model agents had hidden.
  With distinct exit reports, three requests for 10,000 nodes took 3.7 s instead of 4.2 s, in one pair of runs.
- **The node list** has one Huffman code for each column: 12.8 instead of 17.7 kB for 10,000 scattered nodes, and 33 instead of 48 kB for 50,000. Agents of 0.5.0
  read it. **Each node still gets the whole list,** as `NODELEASE_NODELIST` and the host file require. Coding the gaps would save a third more (an estimate), and
  needs a new agent. A relay among the agents would make a start depend on another node. Neither was built.
- The benchmark's model agents now unpack a list once for each process. That took 0.28 ms each, so about 0.2 s of the gain for 10,000 nodes below is the
  load generator's (an estimate).

## At full size

`size_targets.py` on 32 cores with its default load, one run each. The shift lasted 20 s in the first and 30 s in the others. A further run was starved
(its virtual CPUs waited for 4,984 s), and ended after two phases: a maximum of 2.5 s for 300 nodes and of 3.9 s for 10,000.

| | `bc6dc483`, before | `607d6dc2` | `5fe95097` | Target |
| --- | --- | --- | --- | --- |
| The virtual CPUs' wait | 373 s | 62 s | 28 s | |
| The leader's share of a core at rest; in the shift | 45%; 94% | 44%; 94% | not kept | |
| 300 nodes: p50, max of 30 | 0.044, 0.32 s | 0.044, 0.19 s | not run | p99 0.2 s |
| 10,000 nodes: p50, max of 3 | 1.80, 1.88 s | 1.52, 1.59 s | not run | 1.5 s |
| 100 requests a second: p50, p99 | 0.35, 1.08 s | 2.7, 3.6 s | 0.14, 0.80 s | p99 0.25 s |
| Failover: max | 0.58 s | 0.76 s | 0.69 s | 1 s |
| Every node, in one term | not run | 16.0 s; the longest step and its commit took 4.0 s | 14.9 s | 30 s |
| The first request after a restart of all replicas and store members | not run | 12.3 s | 11.7 s | 60 s |
| The term when all tasks end at once | not printed | kept | kept | |
| The gate | passed | **failed** | passed | |

The failed run's violations were not kept. [A later run](#the-failed-gate) failed too, and shows the probable cause. Local runs with 12,000 and 25,000 nodes on 4 cores passed, the former with such a backlog. With 50,000 nodes on those cores the
agents lagged by 4 s, and the leader lost its term while the nodes returned, before it had the allowance.

The restart leaves the agents and pilots running, and its agents reconnect without handshakes, 5,000 a second.

## The failed gate

Two more runs had all phases, with `--rates 100 130 --duration 30 --count 30`.

| | `270039c7` | `8d7718fa`, with the gate's new rule |
| --- | --- | --- |
| The virtual CPUs' wait | 474 s | 241 s |
| 300 nodes: p50, max of 30 | 0.089, 0.28 s | 0.118, 0.54 s |
| 10,000 nodes: p50, max of 3 | 1.63, 2.34 s | 1.63, 1.70 s |
| 100 requests a second: p50, p99 | 0.59, 2.1 s | 0.61, 1.7 s |
| 130 requests a second: p50, p99 | 8.1, 10.5 s | 2.9, 3.5 s |
| Failover: max | 1.15 s | 0.88 s |
| Every node; the restart | 22.0; 14.5 s | 14.8; 10.2 s |
| The gate | **failed:** 238 `repeated_task`, and no other kind | passed, with 1,830,573 tasks. The former rule rejects 2,639 repeats of this run |

**A loan's extension reached its node after the notice of the former return time.** The agent signals the tasks 4.1 s before a return, and kills them 2 s later. An extension
between the two ends the notice period, as designed, so the ownership continues and the pilot runs the signalled tasks again. The gate assumed that a signal ends
the whole ownership. It now accepts a repeat whose signal record precedes the next attempt, and lies in the notice period of a return time that the scheduler had listed.

In four samples of the 2,639, the signal came 4.1 s before a listed return time, and the next attempt 2.9 to 4.1 s after the signal. The agents' lag was below 0.1 s.
All samples of both runs fell between the failover and the request for every node, when the benchmark cancels 10,000 jobs. `is_extendable` leaves an extension 1.9 s to reach
the agent, and which stage took longer is not traced. So those tasks lost their work needlessly. A run with 1,000 nodes and delayed extensions reproduced nothing: only 15 nodes had one.

## Where the leader's time goes

**The leader is saturated at 100 requests a second,** so a backlog hardly drains, and two runs of the same shift differ twentyfold in their median. The profile is flat. Of the state
machine's time, 35% is urgent plans, 15% plans of the queue, 13% reports and 9% encoding. A request is in about three plans.

Nearly half of the core is used without any request. In a CPU profile of a real leader with 30,000 nodes and 90 pilots, about a third of that was the pilots'
renewals with their TLS, reads and steps, a tenth the plans of the queue, a tenth the handshakes of the replicas' test calls, and 4% heartbeats. So liveness in
the gateways, integer ids and bitmaps would gain little, and were not built. The next steps would be the pilots' connections in the gateways, and a commit by the
previous plan when only reports have arrived since.

## Memory

With 8,000 nodes and 100 requests a second in one process, a follower's objects took 57, 59 and 59 MB after 30, 60 and 90 s, and the stored ledger 19, 20 and 20 MB.
What grows is the summaries of ended runs, up to 50,000, and then 10 bytes for each run. In the [earlier run](loaded-cluster.md), etcd's memory rose with the store's
usage, which includes each task's result. No long run was made.
