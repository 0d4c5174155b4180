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

## The Parsl executor's slow submission

One run took 825 s to submit 1 million calls, against 114 s with the provider, and we suspected our pickling or our lock.
60,000 calls on 8 cores of an idle VM, three runs each, and six of the provider:

| Parsl's executor | Submission | Until the last result |
| --- | --- | --- |
| Its own `ThreadPoolExecutor` | 28.3 to 29.8 s | 29.2 to 30.3 s |
| `NodeleaseExecutor` | 26.5 to 31.7 s | 35.2 to 39.0 s |
| `HighThroughputExecutor` on our provider | 6.6 to 13.9 s | 30.4 to 36.7 s |

So the submission is as slow with no nodelease at all. Parsl's launches and callbacks share the interpreter with the loop
that submits, and the provider's work only comes later. Our totals include the workers' import of Parsl. In a profile of
100,000 calls on a shared machine the client used 347 µs a call with our executor and 489 µs with threads. Half of ours
was the garbage collector, and our code had 31% of the samples, nearly all in cloudpickle. The run of 1 million was not
repeated, so its total of 879 s against 384 s is not explained; it was one run each, on different VMs.

Taking a page's results under one acquisition of the lock gave 34.3 to 36.3 s, with the worker's trimming included. That
overlaps the range above, and an exception in mid-page would strand futures, so it was dropped. Caching the pickled
function, as Parsl's serializer does, would send a closure's stale values.
