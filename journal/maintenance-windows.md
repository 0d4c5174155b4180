# Maintenance windows

## The problem

`node drain` acted at once, and a reservation names no nodes. An administrator had to drain hours ahead, or kill jobs at the start.
A window must start on empty nodes even if the scheduler is down, while pilots use the nodes until then.

## Options

| Design | Verdict |
| --- | --- |
| A timer that drains the nodes | Nothing plans around it, and it needs a leader at that moment |
| The leave time of a holder job | It caps grants and filters pools already, but the plan cannot see the nodes return. A long job would get no planned start, and a reservation after the window would be refused. It also tests a request at its latest start, so one that fits only if it starts early would be refused |
| A booking of the whole pool (chosen) | Windows are part of a node's kind, so their nodes are a pool, and the timeline of urgent requests books that pool for the period |

Everything firm must already fit in that timeline: requests, reservations, jobs, loans and pilots' minimums. So one booking made all of them plan
around a window, with the shortened grace, the search for a later start and the planned start for free. A pilot's other nodes are not
in that timeline, which is exactly the work that may run until the start. The nodes stay `usable` in the plan during the window, so a planned
start does not vanish when it begins. Without a window, a plan does nothing more than before.

**Emptying without a leader.** A grant's end could only rise, because each delivery converts it to a lower bound on the agent's clock.
`Grant.replaces_end` lets a higher version lower it, for a pilot's own nodes only. The agent then gives the notice and arms the kernel timer as for a
walltime. The leader also fences at the notice, for agents of 0.5.0. An agent gives a late command its whole walltime, so the last
start of a command is capped too.

**Conflicts are refused, with no `--force`.** The administrator can end the work that the message names. The promise of an empty window then has no exception.

## What the oracle found

Both faults moved a planned start by an hour, in 4 of 1,500 and 9 of 4,000 seeds:

- A pilot got a node only until a window, because the queue's head starts after that. The next plan counted that node as the pilot's until the
  end of its walltime. A floor on a window's pool now ends with the window's start.
- A node whose grant had ended at the window counted as lost by its pilot, which has the first claim to it afterwards.

## What it costs

CPU time of the leader's state machine, in `leader_shift.py`'s model on a loaded host, one run each. At 20,000 nodes and 100 requests a second, a request
took 5.2 ms without a window, 5.4 ms with one on all nodes, 7.0 ms with 10 on different nodes, and 13.9 ms with 100, because each is a pool.

At 100,000 nodes, a window on all of them takes 0.25 s to create, and the grants follow in steps of 0.2 s. Moving the nodes to their new kind took 1.6 s,
which a new leader pays too. Moving equal nodes together reduced that to 0.55 s.
