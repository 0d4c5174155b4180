# Python functions on warm workers

**Problem.** A task is a process, and a new interpreter with its imports costs far more than a short function.
Functions must still die with their node's containment, and each needs the queue's one recorded result.

**Options.** Only the last was built and measured.

- Long tasks that pull calls from the client. The scheduler would see one endless task, so victim costs, loans
  and draining would stop working, and calls would need a second accounting.
- A fork server. Each attempt keeps a process of its own, but modules that a call imports are imported again by
  every call.
- Workers that the containment's init keeps, with one message for each attempt. The pilot and the agent treat
  a call as any other attempt, and only the init knows that the process survives it. The cost is that "all
  processes of an ended attempt are dead" now rests on the worker, which exits if a call leaves a child.

The result is the attempt's stdout, so it needs no new storage: inline up to 4 KiB, and a synced file above.
Clients follow results by a cursor into the completion order, which replay reproduces after a failover.

**Measured** with `benchmarks/functions.py`: real processes, 2 nodes of 4 slots against 8 single-threaded Dask
workers, alternating. The machine was overloaded (load average 50 to 120), so only the ratio means much.

| Calls | nodelease | dask.distributed 2027.1 |
| --- | --- | --- |
| 10 | 48, 34, 46 ms | 25, 34, 37 ms |
| 5,000 | 1,416, 1,100, 1,206 a second | 590, 370, 594 a second |

Small batches are slower than Dask's, probably because of the commits for the submission, the admission and
the outcome. [task-throughput.md](task-throughput.md) has the tuning, and a faster Dask set-up.
