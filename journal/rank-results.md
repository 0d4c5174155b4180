# Who decides how a rank has ended

## Problem

The leader ended every open rank at the walltime. That timer decided things that only the node knew, in three ways:

| Found by | Events | Result |
| --- | --- | --- |
| Promise check, seeds 308 and 881442 | The leader was cut from a node for longer than the walltime, from just before the commit | `lost`, and the command never ran although its deadline was far |
| Promise check, seed 2665762 | A rank exited 0 after 1.3 s. The leader was cut off until after the walltime of 5 s | `timed_out`, and the request `failed` |
| Review | A rank exited 0, then its agent restarted during a failover. Exits were stored only with the run's end | `lost`, after `show` had said `exited` |

## Options

| Option | Verdict |
| --- | --- |
| Fence the node at the walltime, and let a later report correct the result | A final result would change |
| Wait for every rank until `outage_limit_s` | A dead node delays the result of a 5 s command by 10 minutes |
| **Only an agent reports `timed_out`. A rank without a report is `lost` `node_timeout_s` after the walltime, or after the last time at which it could start** | Chosen. The other nodes report their own end, so they are free on time |
| Store the run at each rank's exit | 4,000 writes of a record with 4,000 ranks |
| **Store it 1 s after a rank's exit** | Chosen. An exit is lost only if its agent and the leader both die in that second |

None was timed; the rejected ones were not built. The loss after the walltime was [removed later](bugs/walltime-shortens-silence-timeout.md).

## What the change broke

A run could now be open after its end time, which four other places had assumed impossible. Reviews found three, and the unit tests one.

- The planner took a dead node with a past end time for available. A job of 3 nodes waited 612 s beside 3 idle nodes.
- The urgent quota counted the whole request for 131 s instead of 5 s.
- An extension was accepted after every command was dead.
- The model agents of the unit tests and of the trace replay had left the walltime to the leader. They now enforce it, as real ones do.
