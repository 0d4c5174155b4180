# MPI worlds and steps

## The problem

An MPI program on three urgent nodes ran as three worlds of size 1, wrote one file three times, and succeeded. The usual
remedy, `mpirun` over ssh, escapes the containment. Three constraints shaped the fix. The agent cannot know whether a command
uses MPI, since it may be a script. A plain command must not start later. And no native library may enter the agent.

## Who serves PMI

| Option | Cost for a plain command | Verdict |
| --- | --- | --- |
| A Python launcher as the parent of the ranks | Its start: 0.17 s on the benchmark's machines | More than the whole budget of a handoff, and ranks could start after the deadline |
| A launcher that waits in each spare containment | A further interpreter on every idle node | The agent's 50 MB have no room, and the user is not known yet |
| A fork of the init | None | It holds a copy of the agent's key, and libpmix loads plug-ins that the user can name |
| **The agent holds the sockets, and starts a server at the first connection** | Some variables and the hostfile | Chosen |

Only the last was built. Its price is that an MPI program waits for the server's start inside `MPI_Init`. A request took up to
0.32 s longer than a step on nodes whose servers were up, and that difference includes the handoff.

The init still starts every rank itself, so deadlines, output and kills work as before. The fence sees one attempt for a run, and
`agent/ranks.py` folds the ranks' ends into it. The fence did not have to change.

The agent passes accepted connections, and never its listening sockets. A user's process could shut those down for all later owners.

## PMIx before its server exists

A PMIx client needs its server's address in the environment, and libpmix cannot adopt a socket. The rank therefore gets the agent's
port, and the step server copies bytes to a libpmix that it starts on demand. That delay has a benefit: `/proc/PID/maps` of the
waiting rank names the exact library that it uses. Loading that copy served Debian's PMIx 4.2, conda-forge's 5, the one in PyPI's wheel,
and the 3.2 that is compiled into a plug-in of conda-forge's Open MPI 4. The `PMIx_Info_list_*` calls are missing in 3.2, so the
structures are declared by hand.

## What went wrong

| Symptom | Cause | Fix |
| --- | --- | --- |
| MPICH 5 aborts: "Found both env vars PMI_SIZE and PMIX_NAMESPACE" | Every rank gets both protocols' variables | `MPIR_CVAR_PMI_VERSION=1`. Omitting `PMI_SIZE` would still break a node's own `mpirun`, which sets it |
| Open MPI 4 runs as singletons | `schizo/orte` sees no daemon | `OMPI_MCA_schizo=^orte,slurm`. The known `OMPI_MCA_ess=pmi` would also apply to a nested `mpirun` |
| Open MPI 5 on a local cluster: "Unable to find reachable pairing" | Two nodes have one external address | `btl_tcp_if_include=lo`, if the first node's address is a loopback one |
| A warning from every Open MPI rank | PMIx 3's name of the handshake timeout is deprecated in 4 | Only the new name is set |
| Debian's MPICH hung in 5 of 6 runs | First guess: our barrier. Its own `mpirun` hung in 4 of 6 over TCP | A pause before `MPI_Finalize` passed 25 of 25, but probably hung once under load. Using every connection first passed 24 of 24, and then hung in three tests. The tests now use PyPI's MPICH 5 |
| mpi4py's suite hung in `testCreateFromGroup` on Open MPI 5 | With no `group` callback, one rank of each node got the error and the other waited | A callback that rejects the operation for all |
| The suite hung in `testDistgraphcomm` on PyPI's MPICH | The same under its own `mpiexec` | None |
| `--once --ranks-per-node 2` never ended | The server waited for two exits of a script that runs once | It counts one |
| One line typed into `--pty` was lost, once, under load | Input that came in one read with `StartStep` was handled before the rank existed | The ranks start first |

mpi4py 4.1.2's own suite ran with 4 ranks on 2 local nodes, without its modules for spawning, dynamic processes and pools. On PyPI's Open MPI,
1 of 2,039 tests fails: `Intercomm.Create_from_groups`, which needs PMIx groups. On PyPI's MPICH, also without the module that hangs, 1 of 2,007
fails, and that one fails in a single process too. `torchrun` and Dask were run by hand, with conda-forge's builds.

## The first cause

When one rank crashes, its peers see a reset and call `MPI_Abort`, often before the crash is reported. Wall clocks cannot order
these events. Failures travel to the root, which waits 0.25 s and prefers a crash to an abort, and an abort to a closed link. Every
node then reports the same sentence. A node that hears nothing from the root ends by itself after 1 s.

A rank that exits with 0 before `MPI_Init` has started no server, so nobody would notice it. Each node of a started world therefore
connects to its children as well as to its parent, and an agent remembers the tags of its last 256 runs to answer "ended".

## Addresses and authentication

Every address in every Grant would be quadratic at the leader. A Grant has those of the root, the parent and the children, and only the
root's has all: at most 4 for each node in total. `nodelease exec` asks the root for the rest.

The step server cannot use the node's certificate, because it runs as the user. Relaying TLS through the agent would put a step's output
on the fence's event loop. Python has TLS with a pre-shared key only from 3.13, so the channel is AES-GCM with keys from the run's
secret and two nonces. The secret is not in the environment, which users print into logs. A process of the run gets it from a Unix
socket, and the server accepts only a peer whose pid is visible in its PID namespace.

## Measurements

[earlier-measurements.md](earlier-measurements.md#the-first-mpi-collective) has the table. What it does not explain:

- MPICH needs about 30 ms for each node, under `srun` as under the step server, while Open MPI needs 2.7 s for 300 nodes. We did not profile
  it. The equal times suggest the library's own connections on a tunnel that competes with spinning ranks.
- So "the library's own start" has no good measure yet. One process alone is too low. A replay of recorded PMI answers would be the honest floor.
- The first request on 300 new machines took 19 s, and the next two 9.8 and 9.1 s. The cause was not found.
- One process could serve all of `mpirun`'s remote shells. That has not been tried.

After a power loss on an inner node of the tree, a world of 600 ranks on 300 machines ended after about 10 s (`node_timeout_s` was 12),
and its reason named that node.

## Tuning the launch

These figures come from local clusters of real processes, with 2 ranks on each node, on a machine of 32 cores with a load
average of 100 to 200. Counts and ratios of CPU time are usable; wall-clock times mostly are not.

| Suspect | Finding |
| --- | --- |
| The step server's start | Our largest share. Under MPICH, the first node's server used 155 ms of CPU in all at 4 nodes and 196 ms at 16. Its imports alone take 125 to 205 ms, and a rank's first PMI request waited 241 ms |
| Round trips of PMI-1 | A rank of MPICH 5 sends one `get` for each node and 12 other requests: 16 at 4 nodes and 28 at 16. A `get` took about 0.2 ms unless a process was preempted, so they cannot explain 30 ms for each node |
| The start of libpmix | 33 ms of CPU with PyPI's copy and 73 ms with Debian's. With a synthetic hwloc topology it is 5 and 11 ms |
| Sleeps and polls of ours | None on the path, except the backoff from 5 ms toward a neighbor that has no Grant yet |
| Open MPI 5's second | One process of PyPI's build calls `sleep(1)` in `MPI_Init`, while it closes a transport. With `OMPI_MCA_btl=^ofi` the call is gone, in 4 of 4 traces each. That fits the 1.09 s of one process alone on the separate machines. Ranks on a local cluster did not make the call, for a reason that we did not find, so no gain was measured in a world |

| Option | CPU time of the imports, as the median ratio of 41 alternating runs | Decision |
| --- | --- | --- |
| No garbage collection during the imports | 0.88 | Kept |
| asyncio without `ssl` | 0.93 | Kept |
| Both | 0.83 | |
| Importing the PMIx modules on demand | 0.95 | No: it only moves the cost for Open MPI |
| Nothing but asyncio | 0.56 | The bound for a server on asyncio |

Thirty alternating requests for 4 nodes under MPICH did not resolve that gain: the medians were 0.97 s before and after, in a range
of 0.57 to 2.6 s. Starting the server beside the ranks when `ranks_per_node` is above 1 (one condition in `Launcher.start_command`)
gave 0.93 s, in a range of 0.43 to 2.8 s. It can save at most a rank's time before `MPI_Init`, 0.1 s here, and costs every plain command
with several ranks an interpreter, so it needs a measurement on idle machines first.

Two savings were rejected as defaults. `btl=^ofi` would replace a site's own list of transports, and remove the one for one-sided
calls on Slingshot or EFA, so the manual names it. A synthetic topology might give wrong distances to a rank that asks its server
for the nearest network card, which we cannot test.

## The overhead above the library's own start

`launch.py` now has a floor with all ranks: their PMI servers are up, and waiting processes execute the program at one signal. It
still includes our exchange of addresses. The figures are medians of 5 alternating samples of `96ff160`, for 4 nodes with 2 ranks each on
one VM with 8 vCPUs, with MPICH 5 over libfabric on the loopback interface.

| Method | Seconds (range) | Above the floor |
| --- | --- | --- |
| The floor | 0.490 (0.486-0.500) | |
| A request for busy nodes | 0.657 (0.636-0.665) | 0.17 |
| `mpirun` on held nodes, with steps as its remote shell | 0.645 (0.629-0.684) | 0.16 |
| `srun` on idle nodes | 0.537 (0.537-0.549) | 0.05 |
| `srun` that preempts sleeping jobs | 0.574 (0.571-0.579) | 0.08 |

The overhead is below 0.3 s at this size, and twice that of `srun` where the target is half. In an earlier run, a step on nodes whose
servers were up was 0.01 s above the floor, and the request 0.14 s. So the overhead is the handoff plus the step server's start, whose
imports took 0.135 s on another machine: 48 ms for asyncio, 18 for msgspec, 17 for `typing`, 13 for cryptography and 12 for PMIx.

| Option | Gain | Decision |
| --- | --- | --- |
| Start the server beside the ranks if `ranks_per_node` is above 1 | 0.602 and 0.603 s against 0.635, 0.642 and 0.635 s, as medians of 7 | Not kept. It removes a fifth of the overhead, and costs plain commands an interpreter. A third run hung |
| A server that waits in the spare containment | At most its start, about 0.12 s | Not built. It needs an interpreter on each idle node, and must drop root's rights itself |
| A fork of an interpreter outside the containment | The same | Not built. The init would not be its parent, which the proof of emptiness assumes |

MPICH's ranks sometimes all spin before the first collective in this set-up. We first took that for the known hang in `MPI_Finalize`,
and a pause there changed nothing. It also occurred in 1 of 70 runs of MPICH's own `mpiexec`, without nodelease, so it probably explains
the run that hung.

### A shorter and earlier start of the server

`launch.py --nodes 2 --count 5` ran alternately on four cores of a shared machine, with 2 ranks on each node and MPICH 5. Each row adds to the one above.

| Change | Medians of three runs, s | Above the floor, s |
| --- | --- | --- |
| The floor | 0.134, 0.137, 0.171 | |
| None | 0.282, 0.262, 0.273 | 0.136 |
| [Deferred imports](client.md#what-is-left-of-it), which take 58 ms instead of 84 | 0.249, 0.264, 0.251 | 0.114 |
| The server starts beside the ranks if the program check has found `libmpi` among the program's libraries | 0.217, 0.216, 0.246 | 0.080 |

That is 59% of the former overhead, so **the target of half is missed**, and 300 nodes were not measured. The early start costs a plain command nothing,
unlike the rule by `ranks_per_node`. It does not apply to a script or to mpi4py, which loads the library later. What remains is the handoff's 25 ms and
the start of an interpreter with asyncio, msgspec and cryptography.

## The end after a crash

From the kill of one rank until no process of 4 nodes held a shared file lock, 10 samples each had a median of 0.30 s under MPICH and
0.29 s under Open MPI, of which 0.25 s are the root's window. The maximum was 1.31 s, and the next 0.39 s. The test takes the best of
up to three samples: load can delay any one of them, while a longer timeout would delay all.

## Worlds and steps in the fault simulator

Every simulated run now passes through the production `Launcher` and `RankGroup`, and a model of the step server drives the production `World`.
Neither that nor the promise check found a fault in the product. What the simulator needed:

- The end after a lost node has a time bound only while the schedulers are healthy, and no profile had node faults alone. The profile `node` has.
- Two planted bugs survived the first 15 seeds, because most worlds ended by themselves within the bound. Making all worlds 6 s longer
  exposed them in the second seed, but left 18 feasible requests to check in 300 seeds instead of 43. Now only failing worlds and those of `node`
  are longer, and 1,000 other seeds had 84, so a part of that coverage is still lost.
- New random draws move every seed. The bug that ignores clock witnesses showed in about 1 of 150 seeds, so its test now selects its fault.
- One planted bug's test never ended, and the first guess blamed that bug. A limit on events then found the same loop in 2 of 1,000 plain
  seeds: finished model servers answered the end of a link with the end of their own, again and again. The limit stays.
