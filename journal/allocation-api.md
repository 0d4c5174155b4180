# The allocation API

**Problem.** The first Parsl provider and Dask cluster put each of the peer's workers in the queue as one long task.
That kept nodes exclusive and nothing else. The scheduler costed a worker by its age, so it could not tell a busy node
from an empty one. The pilot learned ever longer durations from killed workers and declined loans. The peer heard of
a reclaim only as a dead connection, and a loan ends without a signal. A system without an adapter had no way in.

Two constraints decide the design. A user's program holds a token and no daemon certificate. And a frozen or dead
program must never delay a reclaim.

## Who holds the lease

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| The program is the pilot: it runs `Negotiator` and speaks the daemons' protocol | It needs a service certificate, which also opens the store and every agent. A pause of 10 s, such as a debugger or a long garbage collection, costs it the lease. Nobody renews node leases in a scheduler outage |
| The same, with the scheduler as a proxy that checks tokens | The leader would relay each launch, so its load would grow with users' activity |
| Only a client library over the task queue | It is what existed: it has no path for costs or offers |
| **The pilot's process negotiates, and the program advises it over HTTPS** | Chosen. Every decision has a default that needs no answer, as in YARN's preemption message |

So the built-in queue and a foreign system share `Negotiator`, the dispatcher and the fence. The negotiator gained
one hook, `review_offer`. The scheduler and the agent did not change, and neither did the daemons' protocol.

## A worker is one task, used once

A second dispatcher for workers would have repeated attachment, lease renewal and adoption after a failover. A task
has all of those, and logs. But a task that is requeued carries its history: its predicted duration doubles with each
kill, so it stops fitting loans, its cost grows, and the 20th lost node fails it. So a killed worker's task is
cancelled and a new one is submitted. As a side effect a worker's id names one process tree on one node in one epoch,
so a late cost or stop for it cannot reach its successor.

The spec of the pool is one key beside the queue's log. In `PilotSpec` it would have shown the workers' environment,
which holds Dask's TLS key, to every viewer, and older clients reject unknown fields there.

Costs, the demand and answers to offers are not stored. The program restates them twice a second, and they need no
commit. A published cost is capped at that of a task of the worker's age. Otherwise one user could push every reclaim
onto the others.

## What went wrong

- The first version released the node of an idle, surplus worker and left the kill to the scheduler. With the
  schedulers down, the worker ran until the node lease expired and was recorded as lost. The fault simulator found
  it in 1 of 1,500 seeds with a pool. The pilot now cancels the worker when it releases the node.
- With an old cost of "idle", releasing a reclaimed node at once would kill a Dask worker before it has copied its
  data. So a reclaimed node goes early only when the program stops the worker, or the worker exits.
- Parsl's managers started a worker for each core of the machine (32) on nodes of 2 slots. The tests had hidden it with
  `max_workers_per_node`; the benchmark did not. A provider has to export `PARSL_CORES`.
- Parsl gives each block its own command line, and picks the victims of `scale_in` itself. The provider therefore shows
  Parsl one block, and names each manager after its worker through `--uid`.
- A reclaim cost a Parsl retry unless the user set `retry_handler`, and with that handler an app that crashes its
  manager ran forever. The provider now installs a handler that asks the queue how the worker ended.

**Left.** Parsl has no command that declares a manager lost, so killed apps wait for `heartbeat_threshold`. The worker
of `--worker-command` gets no signal before the end of a loan.
