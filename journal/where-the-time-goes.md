# Where the main job's time goes

## The question

One machine of 32 cores holds 1,000 real agents, and there the storm is bound by that machine's CPU. The site has 4,000 agents and 30
pilots, and its nodes do not share their cores with the leader. Where does the time of a request for 300 nodes go at that size, with real
agents on separate machines: to the leader, the store, the network or the nodes? Only more machines can answer that.

## Method

One run of `benchmarks/scale.py --static --request-agents real --pilots 30 --count 300 --fault-duration 0` at `fed7b6d3`, with `storm_recorder.py` on
every machine and `site_breakdown.py` afterwards. **All 4,000 agents were real processes, on 20 compute machines of 8 cores: 200 agents share a
machine**, and 15 of a request's nodes on average. There were 6 more machines: three heads of 8 cores, each with a scheduler and a store member
(etcd 3.5.30), two service hosts of 4 cores, and the client.

- TLS, 7 slots, default settings, grace 0. Tasks are the static probe and sleep for 120 s. Each request follows the regrowth, about one a second.
  So 99.9% of a request's nodes were also in the previous one, and their tasks were young.
- The machines are virtual, and their speeds can differ twofold. Traffic passes tunnels that use the machines' own cores. A round trip took 1.4 ms at
  least and 2.7 ms in the median, and clocks are aligned to within half of the former.
- The recorder took about 0.16 of a core on each machine, which is included in "computing" below. It sees a death up to a few ms late: 2 of
  90,000 seemed to be 1.5 ms after their commit, and 61 ms or more before the command's start.
- It leaves out faults, cgroups, `--dedicated` and a shared file system.

## The table

| 300 of 4,000 busy nodes; 300 requests | |
| --- | --- |
| The gate | **Passed**: 126,088 tasks, and 300 of 300 requests granted |
| Start latency | **p50 195 ms, p99 358 ms, max 407 ms**. The fastest took 137 ms, and 169 took at most 200 ms |
| The target, p99 <= 200 ms | **Missed** |
| The limit | **16 ms**, so the median is 12 times the limit |
| How it is counted | 4 least round trips (5.7 ms): half for the request, one for each of two commits, one for the revocation and its proof, half for the grant. Two synchronous writes of 32 KiB (1.2 ms). `floor.py --static` for 15 nodes: the median of the slowest machine (8.6 ms; 4.9 ms on the median machine) |
| A less strict limit | 25 ms, with the slowest machine of each of the floor's five rounds (17.8 ms). The median is 8 times that |
| Nodes emptied for nobody | **5**, all in one request; the target is 0, so `scale.py` counts the run as failed. See below |
| **Phases**, ms from the first send | **50% / 90% / last node**, as medians over the requests; then the same over the slowest 1% |
| Planned | 18; 17. One event for all nodes |
| Victims dead | 75 / 83 / 106; 78 / 100 / 226 |
| Committed | 117; 249. One event for all nodes |
| Command started | 167 / 174 / 195; 307 / 319 / 369 |
| Regrowth, from the command's end | 238 / 267 / 312; 308 / 339 / 454. By its definition (90%): p50 267, p99 399, max 487 |
| **Shares until 90% had started** (mean 186 ms) | **Computing / sending (softirq) / disk (iowait) / idle / steal**, of all cores; bytes for one request |
| Compute machines | 19.4% / 0.5% / 0.0% / 77.3% / 2.8%; together 0.2 MB sent and 0.4 MB written |
| The leader's machine | 24.7% / 2.5% / 0.6% / 66.8% / 5.4%; 1.7 MB sent and 0.9 MB written |
| The leader's main thread | **Computing for 128 ms (69%)**, its system calls included; 4 ms in the run queue; 54 ms blocked or stolen |
| The other two heads | 14.7% / 1.6% / 0.6% / 78.4% / 4.8% |
| Service hosts | 17.4% / 1.8% / 0.0% / 79.3% / 1.5% |
| **Why the last were last** | **Mostly a machine with steal**, not more work |
| In all requests | The two machines with the most steal (11.5% and 8.4%) had the last start in 42% of the requests, where 10% would be even. Over the 20 machines, steal and last starts correlate with 0.82. One with 0.2% still had 10%, for an unknown reason |
| Their work | The last node had 7 victims like all others, and 14.4 taken nodes on its machine against a mean of 15.9 |
| In the 8 slowest requests | In 6, the last node's machine had 49 to 62% steal. In the other 2, the leader's machine had 45 and 51% |

The steps, as means, show what the idle nodes waited for:

| Step, until | Duration, ms | The leader's CPU, ms | Compute machines idle |
| --- | --- | --- | --- |
| Planned | 20.6 | 8.5 | 89% |
| The first node's victims are dead | 46.2 | 33.0 | 89% |
| Those of 90% | 19.1 | 16.4 | 30% |
| Those of the last node | 28.8 | 17.0 | 83% |
| Committed | 11.7 | 7.3 | 90% |
| The first start | 42.5 | 29.9 | 88% |
| 90% have started | 16.8 | 15.7 | 38% |
| The last start | 22.6 | 17.2 | 87% |

## What stands in the way

1. **The leader's one thread, after the plan and after the commit.** No victim dies for 46 ms after the plan, and no command starts for 43 ms after
   the commit. That is 89 of 208 ms, and the leader computes for 63 of them. The first of these steps includes the first commit. Once the first
   node has acted, 90% follow within 19 and 17 ms. So the messages seem to leave together, after the leader has built all of them. That is
   inferred from these times; the leader was not profiled. The median does not come from steal on its machine: the thirds of the requests
   with 0.5%, 2% and 12% of it took 197, 193 and 198 ms.
2. **Two waits for the slowest of 300 nodes**, 29 and 23 ms on average, and most of the p99. The commit needs every proof. A spare node would
   shorten the first wait, at the price of a kill without a beneficiary. Nothing can replace a node after the commit. A site's own machines have no
   steal, so this part of the p99 may not carry over; the median alone already uses 97% of the target.
3. **Not the nodes, the disks or the bandwidth.** The compute machines are idle for three quarters of the time, and are busy only in the two
   bursts. Cheaper inits help the storm on one machine, but here they can shorten only those 36 ms.

Without those 89 ms, the median would still be about 7 times the limit. Twice the limit would also need a shorter plan and both
tails gone.

## The five nodes

In request 233, one compute machine had 50% steal. The leader logged that 4 agents did not answer, quarantined them, and revoked 5 substitutes. The
request was granted in 347 ms. Five nodes of that machine, apparently those four and one substitute, lost their tasks without running the command. They ran
tasks again about 0.4 s after the first send. No task was lost, but slow nodes were taken for dead long before the deadline of 60 s was at risk.

## On one machine, beside release 0.5.0

Did the fixes since 0.5.0 slow the main job? `floor.py --static` and `storm.py --static --count 30` took 300 of 1,000 real agents with 25 pilots, on
one otherwise idle machine of 32 cores. The versions alternated in this order. Every run passed the gate, granted every request and emptied no
node for nobody. Times are in ms, and 30 requests give no p99.

| Version | Start latency: p50, max | Regrowth: p50, max | The floor's p50 | Steal, whole run | CPU s, whole run |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 (`c6ec67e0`) | 232, 1,559 | 655, 4,182 | 41 | 0.75% | 1,507 |
| `ffb690db` | 209, 1,631 | 600, 1,554 | 38 | 0.13% | 1,304 |
| 0.5.0 | 204, 247 | 660, 798 | 40 | 0.17% | 1,331 |
| `ffb690db` | 256, 1,094 | 721, 1,755 | 38 | 1.43% | 1,406 |
| 0.5.0 | 213, 277 | 676, 774 | 41 | 0.57% | 1,332 |
| `ffb690db` | 230, 268 | 692, 776 | 38 | 0.83% | 1,330 |

The median of the medians is 230 ms against 213 ms. That is 8% more, but within the older version's range, and the medians rise with the steal
in both versions. So these runs show no slowdown, and cannot exclude one of a few percent. A request above 1 s occurred in two runs of the new version and
in one of the old. Their cause was not traced.

## On one machine, with the persistent supervisor and node sets

**The host was starved, so these runs show overload, not speed.** `storm.py --static --count 100 --warm-up 0.3` at `50720c0f` took 300 of 1,000
real agents with 25 pilots on one VM of 32 cores, alternately with `bf90cf1b` (`--count 8`). That commit has no `--static`, so it was patched to run
the same `probe.c`, with the same warm-up of 9 s. `floor.py --static --count 5` preceded each run. Three rounds were planned, and the time limit ended the second.

| Run, in order | The gate | Start latency: p50, max | Regrowth: p50, max | The floor's p50 | Steal during the storm's script |
| --- | --- | --- | --- | --- | --- |
| `bf90cf1b`; 8 requests | Passed | 1.74, 3.71 s | 1.02, 2.99 s | 0.036 s | 3.7% |
| `50720c0f`; 100 requests | Passed | 0.259, 0.967 s | 0.301, 2.03 s | 0.108 s | 6.2% |
| The same with `--breakdown --node-cpu-time` | Not reached in 130 s | The first request took 19.7 s | | | Not recorded |
| `bf90cf1b`; 8 requests | Passed | 8.23, 22.7 s | 9.30, 16.8 s | 1.33 s | 26% |
| `50720c0f` | Not reached in 360 s | | | | The vCPUs waited 2,388 s for the host |

The third run was terminated, and nothing checked that its daemons had ended. So they may have added to the load of the last two.

| The one complete run at `50720c0f` | |
| --- | --- |
| The gate | **Passed**: 33,021 tasks, and 100 of 100 requests granted |
| Start latency | **p50 259 ms**, p90 578 ms, **max 967 ms**. The fastest took 196 ms. 100 requests give no p99 |
| The target, p50 <= 2 floors | **Missed**: 2.4 times this run's floor of 108 ms, which is itself three times the first run's |
| The target, p99 <= 120 ms | **Missed** by every request |
| Regrowth, target p50 <= 300 ms | **Missed**: p50 301 ms, max 2,033 ms |
| Nodes emptied for nobody | **9**; the target is 0. The cause was not traced |
| **Steps** | **p50; max**, in ms |
| Request and plan | 5; 62 |
| Intent, revocation, kill and proof | 164; 853. The floor's kill and proof: 89; 129 |
| Commit and first start | 13; 26 |
| Remaining starts | 75; 159. The floor's starts: 21; 30 |
| Phases by node, shares of the cores, the last nodes, a cycle's CPU time | **Not measured**: they were the third run's |

**What stands in the way next.** The step that ends with the proof is 63% of the median and the only one long enough to explain the tail. It was
also two thirds in the [quiet runs](persistent-supervisor.md#results) at `77f7410d`. The remaining starts are 29%. The plan, the commit and the first start
together take 18 ms, so the work of the nodes is the first thing to profile. These runs cannot tell whether the latency has changed since
`77f7410d`. That needs a repeat on a quiet host, with `--breakdown`.
