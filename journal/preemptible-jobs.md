# Preemptible jobs

## The problem

A job was never reclaimed. Beside a job of 20 nodes with `--signal` and `--notice`, a request for 10 was refused. The only protection was the headroom, which keeps
jobs from a tenth of the machine.

## Where the planner decides

| Option | Outcome |
| --- | --- |
| A step before the plan, which ends jobs for a request that is not admitted | It kills before any node has answered, and reservations and the headroom would not count the nodes |
| Job nodes as victims with a cost | The search takes single nodes, and a job yields all or none |
| **Available in the urgent timeline, and chosen whole after the victims** | Chosen. Probes, advance notice and the check that the nodes suffice apply unchanged |

Admission first tries with the jobs' nodes booked until their ends. If the victims then do not suffice, the selection drops jobs by their loss for each useful node
while the rest suffice, and compares that with the cheapest single job. It then searches the victims again, because the job frees more than was missing. The
requeue is a restart that does not count, so it has its own logs, secret and position in the queue.

## What the oracle found

- A job yielded although a pilot's minimum could have moved to other nodes. The attempt without jobs now includes the shifts.
- To spare a job, a request waited for another's end until its cutoff, and a slow node then cost the grant. It now waits no longer than a grace could last.
- A silent node of a job counted as a fallback, so the job's other nodes were never taken.

Seen in the design: a job that exits at the signal of an advance notice would start again and be signalled at once. It waits for that request's start.

## The Theta trace

[performance.md](../docs/performance.md#trace-replay) has the current table; the figures here are from before the three fixes. The guess was that preemptible jobs replace the headroom at little cost. They do remove
the refusals: with a quarter of the jobs and a headroom of 300, none of about 480 requests was refused, against 0.8%. Without any headroom a quarter leaves 9% of 28%.

But 4 to 6% of the machine's time is repeated, and the mean wait rises from 17 h to about 30 h. The jobs fill the headroom that pilots had, so a request
ends a job where it took tasks of two minutes, and one preemption loses about 3,800 node-hours. The model has no checkpoints, so this is the worst case. The option
suits jobs that save their state within the notice, and it is no default.
