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

## On one machine, with the persistent supervisor

`storm.py --static --count 15 --warm-up 0 --task-duration 600 --pause 0.4 --breakdown` took 300 of 1,000 real agents on one VM of 32 cores, three times
at `7dc8d3e4`. The host stole 0.2 to 0.6%, every gate passed, and no node was emptied for nobody.

| Medians of the three runs, ms | | |
| --- | --- | --- |
| Start latency | 155, 148, 151; max 282, 179, 183 | The targets of 2 floors and a p99 of 120 are **missed** |
| The floor | 37, 41, 37 | |
| Request and plan | 5, 5, 5 | |
| Program checks, fences, kill and proof | 98, 91, 93 | Half of the nodes are dead after 67 to 70 |
| Commit and first start; remaining starts | 12, 10, 10; 43, 42, 44 | |
| Regrowth | 275, 278, 288; max 794 | The target of 300 is met |

Until 90% of the commands have started, the cores compute for 68% of 149 ms. In the last run, divided by 32 cores:

| Part | CPU ms of a request | ms of latency |
| --- | --- | --- |
| Supervisors | 959 | 30 |
| Agents | 948 | 30 |
| The victims' exits, the commands' starts, the keepers and the kernel's threads: about the floor's work | 766 | 24 |
| Program lookups | 161 | 5 |
| The leader 115, the store 87, the followers 70, and the pilots, the client and the other nodes 121 | 393 | 12 |
| Idle: the plan, the commits, and the start and end of three rounds of messages | | 48 |

### What stops the targets

**Twice the floor is out of reach for this protocol on one machine.** With daemons that cost nothing, the floor's work, the head processes and the idle
time would still take 84 ms, against a target of 74. The floor has no commit and no program check. Of our three commits two are on the path, and each of
the three rounds waits for its last node.

**The nodes' 65 ms are cache misses of the interpreter, with no hot spot.** `perf record -g` on 40 of 50 nodes and four cores was cut at each request's
steps, and a `sys.setprofile` hook with the thread's CPU clock attributed the user time to functions. Microseconds for each taken node, user / kernel:

| Process | Until the commit | Until the last start | Rest of the cycle |
| --- | --- | --- | --- |
| Agent | 1,250 / 260 | 1,350 / 200 | 4,870 / 1,360 |
| Supervisor | 1,000 / 660 | 640 / 330 | 4,720 / 4,870 |
| Keeper, lookups and copier | 240 / 50 | 80 / 20 | 1,370 / 670 |
| Commands and `cat` | 0 / 710 | 190 / 240 | 1,740 / 2,900 |

The daemons take 24 ms a cycle here, and 21 ms as the only taken node of a cluster, so **the target of 15 ms is missed**. The kernel has 8.4 ms of the 24:
two sets of namespaces with three threads each, ten spawns, and their files. That leaves 6.6 ms for Python, which takes 15.5. The largest parts before
the start are the run's variables and host file (0.6 ms), the reads of `/proc` at the kill (0.4 ms) and the seven outcomes (0.7 ms in both
processes). That the misses are the cause is an inference, since the VM has no hardware counters: the first read of `/proc` or the first HMAC after a wake-up
takes two to four times as long as the next.

### Each change alone

| Change | Its gain |
| --- | --- |
| The leader takes the equal reports of one loop iteration as a set (`a15403e4`) | For 300 model agents, 0.5 ms instead of 5.2 for the answers of the program check, in one traced request each |
| The spare looks up the account after the program check, the spare is created at a close, lookups reuse their threads, and log records skip unused fields (`cb70ddcb`) | In one profile each: lookups 420 to 190 µs, the agent until the commit 1,220 to 1,110 µs, and the supervisor 1,540 to 1,470 µs. Before, 40% of the pilots' grants waited for their containment |
| The lookup process is forked with the keeper (`9f8c3894`) | The slowest request of a run, which was the first, no longer waits for 300 forks. See the maximum below |

For 39 of 44 nodes on four cores of a shared machine, the commits alternated in three runs of 10 requests. Only the maximum is outside the noise.

| Commit | Start latency: p50; max, ms | The daemons' CPU time for a cycle, ms |
| --- | --- | --- |
| `bc6dc483`, before | 111, 109, 107; 360, 229, 225 | 21.7, 23.6, 21.9 |
| `a15403e4` | 145, 113, 118; 388, 200, 247 | 23.3, 22.6, 24.5 |
| `cb70ddcb` | 112, 101, 126; 217, 250, 223 | 21.0, 21.7, 25.5 |
| `9f8c3894` | 103, 100, 122; 141, 176, 180 | 21.2, 21.6, 23.9 |

On 32 cores, `bc6dc483` took 241, 189 and 211 ms and `cb70ddcb` 283, 157 and 179 ms. But the host stole 6 to 11% in all runs except the one of 157 ms, so
that shows overload and no gain. So did an earlier run at `50720c0f` with 6% of steal: p50 259 ms and max 967 ms in 100 requests, beside a floor of 108 ms. It emptied
9 nodes for nobody, for a cause that was not traced.

**A wrong guess: that the leader's thread is the limit.** It computes for three quarters of a request, mostly for 1,800 messages. Gateways from 100 nodes on
lowered that from 122, 112 and 115 ms to 77, 75 and 85 ms, and in two runs the last victims died 8 and 14 ms earlier. But the starts then competed with the gateways,
and the latency was 155, 158 and 168 ms, alternating with the runs above. The threshold stays at 1,500 nodes.

Not built:

| Option | Estimated gain | Why not |
| --- | --- | --- |
| One read of `/proc` for each kill instead of two | 2 ms | It needs a second path for kernels before 5.17, in the code that decides a result |
| The proof before the killed attempts' outcomes | 10 ms | The fence and the spool would need a state for a node that is clean but has attempts without outcomes |
| A cache of accounts across grants | Under 1 ms | Changed groups would apply up to 60 s late |

### Against the first working version

`bf90cf1b` has no `--static`, so both commits ran `storm.py --count 8 --task-duration 15` with the Perl probe, alternately on the same 32 cores. Every gate passed.

| Run, in order | Start latency: p50, max, s | Regrowth: p50, max, s | Steal | CPU s of the whole run |
| --- | --- | --- | --- | --- |
| `bf90cf1b` | 1.29, 5.93 | 1.41, 12.42 | 1.3% | 1,241 |
| `e0c65c1e` | 0.333, 0.450 | 0.597, 1.166 | 2.1% | 812 |
| `bf90cf1b` | 1.49, 1.60 | 1.55, 1.80 | 0.7% | 1,061 |
| `e0c65c1e` | 0.250, 0.314 | 0.414, 0.665 | 0.3% | 677 |
| `bf90cf1b` | 1.41, 1.56 | 1.32, 1.68 | 0.2% | 1,014 |
| `e0c65c1e` | 0.252, 0.324 | 0.458, 0.638 | 0.2% | 688 |

The median start is 5.6 times as fast. **The fourth run emptied 3 nodes for nobody, on a quiet host.** Its logs were not kept, so the cause is unknown.

## At 100,000 nodes

The leader's thread is saturated at 100 requests a second, and 44% busy without any. [large-steps.md](large-steps.md#where-the-leaders-time-goes) has the profile.
