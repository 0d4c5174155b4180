# Testing and merging the benchmarks, and observing the storm

## Problem

Only `storm.py` had a test. `leader_takeover.py` failed because its stand-ins for a connection and the clock lacked a new field and
argument, and `dashboard.py` because it lacked the option `gateways` of a function that it shares with `scale.py`.

## Tests

`tests/benchmarks/` runs each program as a process, and checks its exit code and that its figures appear. Importing each program, or
running `--help`, would have found neither fault. The cheap ones are in CI, and the others in the release suite. The programs for separate
machines run against a local cluster whose own node is removed, with `node_host.py` in a mount namespace, because both sides need the same
path for different evidence. `short_deadlines.py` gets 13 network namespaces, and cannot set the wall clock there.

## Merges

| Programs | Decision |
| --- | --- |
| `heavy_storm.py`, `site_storm.py` | Merged: they differed only in who starts the cluster |
| `leader_planning.py`, `leader_shift.py` | Merged: both timed steps with waiting jobs and loans. The dry runs moved. The case of pilots with surplus nodes (`--nominal-fraction`) is gone |
| `waste.py`, `storm.py` | The storm prints the same waste. Advance notice and the dry run's estimate remain only in `waste_simulation.py` |
| `plot_scale.py` | Deleted with `scale.py --output`: it drew the former targets for 10,000 nodes |
| `scale.py`, `scale_shift.py`, `leader_load.py` | Kept. Only the first allows interrupted nodes and needs no model agents, and only the last runs without pilots |
| `leader_takeover.py` | Kept: it times `Peers` and the standby, which `leader_shift.py` does not have |
| `depth.py` and `endurance.py`; the Slurm storms; the interfaces; `throughput.py`, `peers.py` and `functions.py` | Kept: their workloads and checks differ, so one program would only add options |

## Observing the storm

A victim that gets SIGKILL writes no record, and the scheduler's timeline has no time for each node. But every probe holds its
ownership's lock file open for writing, so inotify reports its death, with no change to the product or the probes.

A request takes about 0.2 s and a node has about 14 threads, so sampling all of `/proc` periodically would be the main load. The observer
reads the counters just before the send, when 90% of the nodes have started, and at the last start. It opens the files beforehand and reads
the taken nodes first. With 60 nodes on 4 cores and requests for 18, the second reading took 4.5 ms of a request's 174 ms, and the observer
used 21 of its 617 CPU ms. The time of processes that exit or start meanwhile is known only as a remainder, which was a fifth. Tracing the
kernel's scheduler would split it, but needs root and `perf`; that was not tried.
