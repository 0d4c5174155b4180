# Faults on separate machines

Tests on one machine share a kernel, a page cache and a clock, so they cannot show a missing fsync, a peer that
vanishes without a reset, or a dependence on wall clocks. This entry records two runs on 17 virtual machines.

## Method

- 3 store members (etcd 3.4.16), 3 schedulers, 2 service hosts, 8 agents with 6 slots, and a client, each on its
  own machine of 1 core (the client: 2). Default timeouts, MTU 1500, a tunnelled network. The machines' speeds
  vary by up to a factor of 2, and an fsync takes under a millisecond, so the times are only indicative.
- Set up with the commands of `docs/deployment.md`, with these departures. The machines do not run systemd, so a
  shell loop ran each unit's `ExecStart` and restarted it after 1 s; the units passed `systemd-analyze verify`.
  The package ran from source. There was no shared file system, so `archive_directory` was unset and output
  files were not tested. Restarts were timed, not gated on status, and nodes were not drained.
- Load: three pilots of 5, 2 and 1 nodes, kept full of `verify/probe.sh` tasks of 0.15 to 12 s, and an urgent
  request about every second for 1 to 3 nodes, with no grace and a deadline of 5 s.
- The client recorded each receipt and answer, and listed every task every 2 s. Each node kept its probes'
  records. These were merged, by offsets of the boot clocks taken before any step, and given to
  `verify.checker.check_gate`. Its locks are local to a machine, so each node also sampled `/proc/locks` every
  50 ms to find two attempts of one task that were alive on different machines. A shorter overlap could escape it.
- The driver scripts were specific to those machines and are not in the repository.

## Results

| | Run 1 | Run 2 |
| --- | --- | --- |
| Duration | 400 s | 358 s |
| Accepted tasks; those run again after a kill | 6,138; 1,845 | 5,256; 1,740 |
| Lost tasks, changed results, overlapping owners | 0 | 0 |
| Urgent requests: granted, refused, unavailable | 337, 1, 3 | 300, 1, 1 |
| Time to a grant: p50, p99, maximum | 0.12, 0.19, 1.7 s | 0.11, 1.5, 3.2 s |
| Slowest answer of any kind | 4.92 s | 4.96 s |

Of 2,728 pairs of consecutive attempts on different machines, none overlapped. No refused or unavailable request
started its command.

| Run | Fault | What the client saw |
| --- | --- | --- |
| 1 | Power loss of etcd's leader, for 8 s | No grant over 0.5 s, no task call over 1 s |
| 1 | Power loss of all three members, for 12 s | Task calls waited 15 s. 2 requests unavailable, 1 refused. A new scheduler leader 4 s after the restart |
| 1 | The scheduler leader and etcd's leader cut off from all but the client, for 20 s | **No leader for 8 s, and 1 feasible request unavailable.** See below |
| 1 | The machine of two pilots destroyed with its disk | Their task calls waited 18 s. The new processes found every task. No grant over 0.5 s |
| 1 | Wall clocks stepped by +1 h and -1 h, then to the opposite side, on 2 store members, the leader, a follower, a service host, all agents and the client | Nothing. `doctor` warned of the offsets |
| 2 | With clocks still up to 2 h apart: three rolling restarts of every daemon, one for each stage of a certificate rotation. The first was also an upgrade | Every request granted, in at most 1.1 s. Task calls waited up to 3.3 s. 2 urgent commands were lost with their restarted agents and reported as failed; one had not yet written its start record. Afterwards a client with the old authority rejected the servers |
| 2 | Six partitions of 8 s, each of one store member and one scheduler, five times the leader | Every request granted: 3.1, 1.5, 1.4, 0.9, 1.4 and 3.2 s |
| 2 | Power loss of all store members, schedulers and service hosts, for 7 s | Task calls waited 11 to 14 s. 1 request unavailable, 1 refused |

Every TLS handshake of run 2 crossed the skewed clocks. Certificates start 30 days before their creation.

## The bug: reads blocked for 6 s after an election

In the partition of run 1, the pilots' commits resumed within 3 s, but both surviving etcd members logged Range
calls that ran into their 3 s timeout, one after another. The followers only read the leader key, so none could
measure the leader's silence. The next term began 8.1 s after the cut: about 1 s for etcd's election, 6 s of
blocked reads, and `leader_timeout_s`.

The 6 s are etcd's request timeout (5 s and two election timeouts). The explanation that fits is that a member
sends one ReadIndex request for all its waiting reads, a new Raft leader drops it if it has not yet committed
an entry of its term, and 3.4.16 does not repeat it. This was inferred from the logs, not traced in etcd.
Hedging to another member did not help, because both were blocked.

| Option | Verdict |
| --- | --- |
| Serializable reads in the election | An isolated member would show a silent leader, and recovery reads would still block |
| Require a later etcd | The build that the demo and the tests install is 3.4.16 |
| Every read through the Raft log | An fsync on each member for each of the followers' 20 polls a second |
| **Hedge through the Raft log** | Chosen. A Txn with a delete in the branch that never runs is a proposal, so it is linearizable, needs no ReadIndex and changes no revision. After one wins, reads go that way for 6 s, so each poll does not pay the hedge delay |

Only the last was built. After it, a new term began 1.1 to 2.0 s after each of the five cuts of a leader. The two slowest
appear to have isolated etcd's leader too, since only they delayed the pilots' commits. The stall was seen once
before the fix, and whether etcd stalled again in those five was not checked, so the evidence for the fix is
mainly the regression test, which blocks every Range and expects the reads to complete.

## A wrong guess

A pilot's replacement took 7 s from its start to serving, which looked like a wait for its dead predecessor.
The machines had `PYTHONDONTWRITEBYTECODE` set, and two pilots compiled every import on one core. With bytecode
cached, a service host's restart cost its clients 1.7 to 3.3 s.

## Not covered

A real reboot, which changes the kernel's boot id. Power loss of a compute node. Loans. A step of the wall
clock while every scheduler is down, when cluster time has no other source.

## Later runs, at the site's size and beyond

`benchmarks/scale.py` and `node_host.py` now make such runs repeatable, with up to 336 machines so far.
[scale.md](scale.md) and [reconnect-storm.md](reconnect-storm.md) record what they found.
