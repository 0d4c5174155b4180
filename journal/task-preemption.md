# A task takes the slots of its own pilot's tasks

**Problem.** A series of scans needs workers that have loaded a calibration. On a pilot of their own they block the nodes between
scans. Beside tasks of 30 s, a scan took 27.9 s, because a priority only ordered the queue. On urgent nodes the first result took
21.4 s, because the workers started cold.

## Who decides

| Option | Verdict |
| --- | --- |
| A `Launch` that names its victims, and waits on the node | It saves one round trip of about 1 ms. A node would need a queue, and a lost node would count the waiting launch as an attempt |
| A `Preempted` record in the queue's log | A commit before each signal, for a fact that the node already has |
| `Cancel` with a notice, and a *claim* in the pilot's memory | Chosen. `Attached` lists the signalled attempts, so a new incarnation counts their slots as about to be free, and kills no others |

A victim is chosen only for a task whose admission is committed, which can start the moment that the slot is free. The task stays in
the launch window, so a cancellation or another free slot needs no new case. The claim keeps every other task, also one of a higher
priority, from the freed slots: otherwise the kill would have had no beneficiary. It ends if the node is silent or reclaimed, or
if a victim is still there 10 s after its SIGKILL.

On one node, the victims are the better of two greedy covers, by loss and by loss for each slot, without those that turn out to be
unneeded. An exact cover is a knapsack in three resources. A plan that finds no victim is not repeated until the next tick, because a
scan that is larger than its pilot would otherwise read every attempt at each commit.

**A node with a warm worker comes before the least loss.** Short background tasks make another node the cheapest at each scan, and
each would load the calibration again.

## Warm workers

[A new process replaced idle workers](idle-workers.md), so the requeued victim killed the worker that had just preempted it. A worker
of an executor with `preempt` or an initializer now yields only its GPUs and memory that a task has reserved. A node keeps as many
as it has slots, each for an hour after its latest call.

cloudpickle gives the functions of `__main__` new globals in each pickle, so the usual `global calibration` of an initializer would
have been invisible, and a call would have got the caller's `None`. The worker now gives those functions one namespace for each
module, and after loading a call it restores the variables that the initializer has used.

With `benchmarks/warm_workers.py` on 32 cores, 64 calls beside 224 busy slots had their first result after 0.037 s (p50 of 100 scans, max 0.063 s),
and their last after 0.067 s. On a starved host the first took 0.047 s. Both runs started only 64 workers.

## The same claim keeps the order

A dependent is admitted when its parent ends, and is launchable one commit later. Meanwhile a task of a lower priority took the
slot, so each link of a chain waited for a long task. Holding every free slot for that commit would idle a pilot during an outage
of the store. So each such task claims one slot. A parent with a result directory claims its own slot until the publication, for at
most 2 s.

A node that was reserved for a waiting task started nothing else, also if that task lacked only a GPU. A backfill by estimates
would be wrong whenever they are. The rule needs none: the waiting task needs the exit of a holder of the resource that it lacks,
which frees at least the smallest holder's other resources, and what exceeds its needs then is spare now.

## Limits and thread counts

The soft limits travel inside the inherited variables, as in Slurm, because 0.5.0's daemons reject a new field. `posix_spawn` has no
action for a limit, so the supervisor takes it for the moment of the fork. That excludes `RLIMIT_AS` and `RLIMIT_CPU`, which would
kill it, and which sites set to protect their login nodes. Setting each library's thread variable was rejected:
`OPENBLAS_NUM_THREADS=1` would override the `OMP_NUM_THREADS=8` of a task's script.
