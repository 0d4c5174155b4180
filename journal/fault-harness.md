# The fault harness, and what it found

All figures are from real processes on one 32-core machine that other work kept at a load average of 50 to
900. Each is one run, so they show whether something works, not how fast it is.

## Partitions

TCP proxies cannot cut off a local daemon: its outbound connections all come from 127.0.0.1, pilots and
etcd dial addresses that they learn at run time, and a proxy acknowledges what it drops. So each daemon has a
network namespace, the test's namespace routes, and `ip rule ... blackhole` drops one direction. Real
retransmission backoff and the 15 s `TCP_USER_TIMEOUT` take part. Clients live on the router and reach both
sides, so they do talk to an isolated leader.

## Findings

| Finding | Cause | Fix |
| --- | --- | --- |
| 2 of 1,205 feasible requests were refused, 0.5 s after a 13 s partition between the leader and the nodes had healed | A shortage was refused at once, and 31 of 36 nodes were still in retransmission backoff | A refusal waits while nodes that were lost in the last 60 s could cover it. The same seed then granted 1,050 of 1,050 |
| Jobs with 500 kB environments, at `store_quota_mb=16`, left the cluster without a leader | Only task submissions checked the quota, so live data reached etcd's limit | Jobs and pilots are refused at 60% too. The reading is at most 0.1 s old, not 5 s |
| A full store stayed full: 88 compactions failed in one test that then timed out | `clear_space_alarms` compacted at the revision of the alarm response, which is 0. The test usually passed on what defragmentation alone freed | It asks `Status` for the revision |
| 8 agents that reported without pause deposed three leaders in a row, and a request with a 5 s deadline got `unavailable` | A connection could fill the event loop | A read budget for each connection |
| 840 new HTTPS connections deposed the leader | Sampling showed 5 s in `do_handshake`. Admission control cannot see this cost | The HTTP port uses the paced listener too |
| From reading: each queued job that exceeds the usable nodes cost a pass over all nodes in every plan, and a command had no size limit | | One pass for each smaller size; 1 MiB |

The deferred refusal has a price: a request that needs nodes that really died in the last minute is refused
near its deadline, not at once. Waiting only when a majority is lost would avoid that, but nodes return over
several seconds, and a large request would be refused as soon as half were back.

## Overload

The read budget counts messages, not CPU time: a garbage collection that is charged to a pilot's message would
pause that pilot past its lease. The HTTP queue does charge CPU time, because the cost of a listing grows with
the cluster, and it caps the charge of one call.

Answer latency of 20 requests for 12 of 48 nodes under each flood:

| Flood | Median | Maximum |
| --- | --- | --- |
| None | 0.07 s | 0.12 s |
| Reports from 8 agents | 0.12 s | 0.20 s |
| Queries on 400 connections | 0.15 s | 0.44 s |
| Job submissions on 400 connections | 0.11 s | 0.40 s |
| 40 clients that send 1,000 queries each and never read | 0.20 s | 1.13 s |
| All four | 0.15 s | 0.65 s |

## Wrong expectations in the tests

- A queued job did not start for 180 s, because six clients' requests kept taking its nodes. That is the
  stated priority, so the test no longer waits for the job.
- The race at 1,000 nodes first got reclaimable offers, then none: a loan needs a job that waits for those very
  nodes, and it must leave the urgent headroom.
- A probe writes its start record before it takes its lock, so the test waits for the lock.

## Results

| Run | Granted | Answer latency: median, p99, maximum | Gate |
| --- | --- | --- | --- |
| Seed 3626449598, all 35 faults | 1,050 of 1,050 | 0.19, 1.9, 14.2 s | Passed: 2,642 tasks, 21 loaned nodes |
| Seed 3061213941, all 35 faults | 1,431 of 1,431 | 0.15, 1.5, 4.2 s | Passed: 3,093 tasks, 31 loaned nodes |

The 14.2 s is the 13 s partition between the leader and the nodes: such a leader does not resign. A third run
ended when the machine's own disk filled and the store members exited.

Under all four floods an ordinary call took 6 to 7 s at 200 nodes, because all users share one queue.

Start latency on 1,000 nodes, in one run that passed the gate with 17,086 tasks:

| Failure | Start latency |
| --- | --- |
| Offer race for 8 nodes, three times; the borrower won once | 0.17 to 0.37 s |
| Pilot paused for 40 s | 0.24 s |
| Storm of 300 nodes from 25 pilots, under all four floods | 1.29 s, above the target of 1 s |
| All three together | 1.17 s |

## A leader without its nodes

A leader that was cut from the nodes but not from the store kept its term, so a longer partition than the
harness's 13 s would have refused feasible requests. It now resigns at the moment that heartbeat timeouts take
it below half of the nodes, and stays out of the next election. Resigning whenever most nodes are silent was
rejected: with the nodes really down, the replicas would take turns for ever.
