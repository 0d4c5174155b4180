# Guaranteed nodes beside Slurm

**Problem.** With the manual's configuration every holder was preemptible. One `sbatch` emptied the pool despite `min_nodes`
and a reservation, which stayed `active` and then got 0 of 2 nodes. Another killed a running urgent command. An 8-hour
reservation was refused because holders last 4 hours, a request could not reach a node outside the pool, and the pool was
empty without a warning from 4 hours before a maintenance. All figures here are from Slurm 22.05.8 on one machine.

## A Slurm reservation, or a partition above the batch jobs

Both were tried with Slurm's commands alone, once each: 12 nodes, a queue of one-node jobs of 15 to 55 s with a limit of 60 s,
and 4 nodes that are needed in 130 s. The figures cover 145 s.

| | A Slurm reservation with holders inside | **Holders in a partition of the top tier** |
| --- | --- | --- |
| The site must give | Operator rights. Without them: `Invalid user id` | The use of a partition, which the manual already had |
| Idle node-seconds | 244, because Slurm drains the chosen nodes | 39, as between any two jobs |
| Node-seconds that pilots had before the start | 0 | 245, when the holders were submitted 65 s ahead |
| The last node arrived | 3 s after the start | 59 s before it |
| A command outside a reservation, and a request beyond the pool | Need the partition too | Included |

Batch jobs lose the same 240 node-seconds either way, but only the partition gives them to pilots. The reservation was not built into
the bridge. It has one advantage: `scontrol show reservations` shows a later period to Slurm's administrator. Ours is only
queried, so a maintenance that is put on top of it makes it short instead of being refused.

A reservation for next month must not hold nodes from today on. Nothing precedes a waiting holder of the top tier, so it has a node
within the longest `MaxTime` of the partitions that it cannot preempt. That is its lead time, and until then `sbatch --test-only` vouches for it.

## Time limits

| Option | Flaw |
| --- | --- |
| Extend with `scontrol update` | It needs operator rights, and a bridge that is down ends a command. Backfill would drain the machine for an end that never comes |
| Replace every 4 hours, with an overlap | It needs free nodes each time, and no command can outlast a holder |
| **A limit of a year, or until the next maintenance** | A holder stays while the bridge is down, and the bridge must return spare nodes itself |

`min_nodes` is still replaced with an overlap, where `MaxTime` is finite. The scheduler treats an end that is over 180 days away as
none, because the planner has one pool for each leave time.

We first let `--time-min` shorten holders before a maintenance. The main scheduler ignores it, and the elements of an array that backfill
started had only the minimum, 5 minutes in place of a year, with no maintenance at all. The bridge now computes the limit, and
submits waiting holders anew every 4 minutes.

## Preempting for all nodes or for none

- An array is one entry in Slurm's queue, and the main scheduler stops at the first job that waits. So its elements would preempt
  one after another. A *preemptor* job asks for all nodes instead, and the holders depend on it.
- For 3 nodes, `--test-only` chose 3 preemptible jobs although 2 nodes were idle. The bridge therefore names the idle nodes, and then its own
  holders by the cost of their tasks. `--test-only` rejects a `--nodelist` with fewer nodes than `--nodes`, so the rest needs a query of its own.
- Its estimate omits the victims' end. Jobs that ignored SIGTERM took 55 s with `GraceTime=4`, because `slurmctld` checks a grace
  every 30 s, and `KillWait` is 30 s. The bridge assumes that much, except for its own holders.
- In the 0.4 s for which the preemptor ran, its first holder preempted a fourth node for a request of three. The holders now exclude all other nodes.
- A failover forgot a reservation that was still waiting, the bridge cancelled its jobs, and the repeated call preempted three other holders. The
  bridge now keeps such jobs for 30 s.

## Two leaks that the scheduler had

- A pilot with a minimum of 2 had 2 preemptible and 2 reserved nodes. When Slurm took the former, the minimum moved onto the latter, and
  a reserved request was refused. Pinning every minimum on guaranteed nodes would keep such pilots off them, so an active reservation outranks it instead.
- An urgent script ends its nodes' holders, and any job could follow it. Their successors are submitted before the script is released.
  `--dependency=afterany` was not used: the nodes of one job complete one by one, and the first would be free for others.

## What other tests found

- Waiting guaranteed holders first counted as supply for jobs and against `max_nodes` for requests. The successor of a script then kept a job
  from getting a holder, and requests were refused for holders that had left or could not start.
- With one query to Slurm for each later reservation ahead of all other calls, 50 reservations would delay a script's release. Queries now come last.

## What a trial with the manual alone found

| Finding | Fix, and the options that lost |
| --- | --- |
| A `MAGNETIC` reservation of 2 minutes drew holders in. Slurm showed an end in a year, and killed them and their urgent command with the reservation | A holder reads its reservation's end. `--exclude` would miss a reservation that is created while holders wait |
| `State=DRAIN` would have waited a year for a guaranteed holder, and a later reservation stayed without a warning with all nodes drained | A drain is a maintenance after `holder_time_limit_s`, and repeats the queries. A release at once would drop `min_nodes` before a successor has a node |
| A pilot's minimum kept the nodes of a finished request from waiting jobs, without a limit | Those nodes are spare. While a demand waits they stay, because the minimum would move onto its nodes, and the bridge would acquire them again |
| `doctor` said `ok` for a partition without nodes, with `MinNodes=2`, or that rejects the account | Two checks, and `sbatch --test-only` |
| The pool did not grow for 85 s on a starved host. In a unit test, reads of the policy that outlast their interval excluded every submission | The interval counts from a read's end |
| A refusal was withheld while holders left or arrived, and reported afterwards, when it was no longer true | Such a refusal is discarded. Beside waiting holders it takes two, since those can start between the listing and `--test-only` |

## Results

`slurm_guarantee.py` with 12 of 28 nodes reserved, on a host whose load average was 150 to 450 on 32 cores, so the times show overload:

| Pause between requests | Granted, and not preempted | Start p50, maximum | Pilots' share of the guaranteed nodes | The commands' share |
| --- | --- | --- | --- | --- |
| 3 s | 100 of 100 | 0.31 s, 3.6 s | 85.6% | Not recorded |
| 3 s | 100 of 100 | 0.37 s, 1.6 s | 85.2% | 4.7% |
| 8 s | 40 of 40 | 0.47 s, 2.7 s | 91.6% | 2.1% |

The rest is the handoff and the return, about 1 s for each node that a request takes. That is the host's overload, and no timer: in a run of 20 requests that
was starved further, and refused 3 at their deadline of 5 s, each of the two took from 0.1 s to over 4 s. On an idle host of 32 cores, with under 0.2 s of stolen time, three runs of 10 requests gave
the pilots 93.2 to 93.3% and the commands 5.6%, with starts of at most 0.10 s. The code before the trial's fixes gave 93.1 to 93.3%.
`slurm_transfer.py` with 1,000 nodes was not measured again. The scheduler's answer to the bridge takes 2 ms of CPU time for 1,000 holders, where it took under 1 ms, and 63 ms with 300 later reservations.
