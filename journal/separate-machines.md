# Faults on separate machines

Tests on one machine share a kernel, a page cache and a clock, so they cannot show a missing fsync, a peer that
vanishes without a reset, or a dependence on wall clocks. This entry records two runs on 17 virtual machines, and a
third on 12 that upgraded release 0.1.0.

## Method

- 3 store members (etcd 3.4.16), 3 schedulers, 2 service hosts, 8 agents with 6 slots, and a client, each on its
  own machine of 1 core (the client: 2). Default timeouts, MTU 1500, a tunnelled network. The machines' speeds
  vary by up to a factor of 2, and an fsync takes under a millisecond, so the times are only indicative.
- Set up with the commands of `docs/administration.md`, with these departures. The machines do not run systemd, so a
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

## Run 3: installation from the manual, an upgrade, and the new queue storage

Pilots now take snapshots and move finished tasks to segments, so the durability results above no longer covered
the code. This run installed 0.1.0 (`f3a2072`) by `docs/administration.md`, upgraded it to `cf287d0` under load, and
then repeated the faults.

- 3 machines with a store member (etcd 3.4.16) and a scheduler, 2 service hosts and a client, with 2 cores each;
  6 agents with 1 core and 6 slots. Default timeouts, MTU 1500, the same caveats about speed as above.
- Load: pilots of 3, 2 and 1 nodes, kept full of probes of up to 12 s (median 0.3 s) that ran as an ordinary user,
  and an urgent request every 1.6 s for 1 to 3 nodes, with no grace and a deadline of 5 s. Each task had 6 KB of
  random environment, so that snapshots were frequent: the phase with an archive alone wrote 11 segments.
- The evidence was merged as before. Each node sampled its live probes every 50 ms.

| The manual | The departure, and why |
| --- | --- |
| `pip install .` | No package index: wheels built elsewhere, and `--no-index`. The manual now has this form |
| systemd units | No systemd: a shell loop ran each `ExecStart`, and a restart was a SIGTERM |
| `rsync` of each bundle | All bundles were copied to all machines, and each installed only its own |
| Shared directories | No shared file system: `output_directory` was local, and `archive_directory` unset until one service host was left. Then it was a local directory of that host. Output files and the event archive were not tested |

The manual also lacked these, which it now has: putting `nodelease` on `PATH`, the configuration for
`token create`, when to install the new package, and that clients are upgraded last. The changelog said to upgrade
the service hosts "together" and the manual "one at a time"; one at a time worked.

| Step or fault | What the client saw |
| --- | --- |
| New package installed in place everywhere; then members, schedulers and service hosts restarted one at a time, and drained agents in two groups | With the old SDK: 92 of 92 requests granted, in at most 0.94 s. Task calls waited up to 3.3 s. No error |
| Power loss of etcd's leader and its scheduler (a follower), for 8 s | No grant over 0.7 s, no task call over 1 s |
| Power loss of all three members and schedulers, for 10 s | 2 requests unavailable. Task calls waited 13 s |
| The scheduler leader and its member cut off from all but the client, for 15 s | Every request granted, in at most 1.4 s |
| Every wall clock stepped by +1 h or -1 h, then by 2 h the other way | Nothing in tasks or requests. **`usage` was wrong**; see below |
| The machine of two pilots destroyed with its disk | Their task calls waited 12 s. No grant over 0.7 s |
| With `archive_directory`: power loss of the only service host, for 4 s | Task calls waited 5.7 s |
| The same together with all members and schedulers, for 7 s | 1 request unavailable, the next granted in 4.1 s. Task calls waited 12 s |

The gate passed on 20,477 tasks, of which 2,795 ran again after a kill, and on 285 requests (282 granted, 3
unavailable, the slowest answer after 4.75 s). No listed result changed or vanished, 2,303 outputs matched their
last attempts, and of 1,321 sampled pairs of consecutive attempts on different machines none overlapped.

The driver's own timeout ended its last step early, while it read outputs one by one. So the smallest pilot has no
final listing, and the answers to requests were not queried again. That pilot was checked against its periodic
listings, which lack 1 further task; its final counts (3,480 succeeded, 72 failed) equal those of the probes for all
of its 3,552 accepted tasks.

### The bug: a step of the wall clock counted as usage

Four minutes after its history began, a pilot of 3 nodes had 3.18 node-hours. Events are stored in cluster time and
converted with the leader's present wall clock, but the checkpoint before them held Unix times of an earlier one.
A failover to a replica with another wall clock would have had the same effect.

| Option | Verdict |
| --- | --- |
| One fixed offset for the whole log | Durations are exact, but the times drift from every wall clock, and stay wrong if the first one was |
| **The checkpoint records its offset, and is restated when that changes** | Chosen. Each archived segment is consistent in itself, and a usage query replays only one |

After a step back, a time has occurred twice. A query takes the newer occurrence unless it lies in the first
segment after the step. The fix has a test on virtual time, and was not rerun on these machines.

## Not covered

A real reboot, which changes the kernel's boot id. Power loss of a compute node. Loans. A step of the wall
clock while every scheduler is down, when cluster time has no other source.

## Later runs, at the site's size and beyond

`benchmarks/scale.py` and `node_host.py` now make such runs repeatable, with up to 336 machines so far.
[scale.md](scale.md) and [reconnect-storm.md](reconnect-storm.md) record what they found.
