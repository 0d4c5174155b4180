# The new features through each interface

## The problem

Reservations, priorities, constraints, steps, checkpoints and `node show` had tests, but nobody had timed them.
`benchmarks/feature_interfaces.py` now does, through the SDK, plain HTTP and the command line.

## The first run

Real processes on one VM with 32 vCPUs, at `965f8e7`. The small cluster has 8 nodes, and the large one 320, with 300 reservations and
5,475 events. Cells are the medians of 5 and of 3 calls, in seconds, for the SDK / HTTP / the command line.

| Feature | Small | Large |
| --- | --- | --- |
| A plain request for 30% of the nodes | 0.050 / 0.064 / 0.295 | 0.277 / 0.235 / 0.346 |
| With a priority | 0.046 / 0.059 / 0.234 | 0.263 / 0.177 / 0.354 |
| Inside a reservation | 0.052 / 0.070 / 0.297 | 0.163 / 0.277 / 0.310 |
| For GPUs in one rack, an eighth of the nodes | 0.041 / 0.056 / 0.257 | 0.071 / 0.133 / 0.319 |
| Creating a reservation | 0.009 / 0.006 / 0.203 | 0.020 / 0.024 / 0.194 |
| A step on all nodes of a run; the first one through the SDK | 0.019 / none / 0.245; 0.165 | 0.107 / none / 0.371; 1.109 |
| `node show` | 0.005 / 0.004 / 0.186 | 0.005 / 0.005 / 0.225 |
| `usage` | 0.011 / 0.013 / 0.201 | 0.114 / 0.110 / 0.282 |

## The gaps

None of the features costs a request measurable time. Nothing was changed for the gaps that remain:

| Gap | Cause | Why it stays |
| --- | --- | --- |
| The command line adds about 0.2 s to every call | Imports. `-X importtime` gives Typer and `http.client` most of it, and no module of ours more than 4 ms | [It was tuned before](client.md). The rest needs a parser and an HTTP client of our own |
| The first step of a run takes 0.15 s longer, or 1 s with 96 nodes on one machine | Each node starts its step server, a Python process, at the first connection | Starting it with every run would cost each plain request as much |
| A request over HTTP takes about 15 ms longer | The leader asks nodes whether the program exists, while the SDK looks on its own machine | `?check_program=false` omits it |
| History and usage take about 20 µs for each event | They replay the events since a checkpoint | `history_event_count` bounds that at about 0.2 s |

The benchmark's first version took the newest sequence number for the number of events. Runs draw from the same counter, so
sequence numbers have gaps.

## A second run

The manual's table is of `560f6e5`, on 16 vCPUs of a VM whose other cores ran `make test` and further benchmarks. One plain request for 60
nodes took 2.4 s there, which was not traced. The figures of `depth.py`, `loans.py`, `waste.py` and `interfaces.py` are of that run too.
`peers.py` had 14 of its cores, and gave 4,300, 3,189 and 2,857 tasks a second: only 1.42 times Parsl's rate and 1.54 times Dask's. Alone on
32 cores at `efd02a7`, the ratios were 3.86 and 2.28. So the lead over the peers depends on spare cores or on an idle machine; the two
causes were not separated.
