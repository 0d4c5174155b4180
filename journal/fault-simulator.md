# The fault simulator, and the bugs that it found

## Problem

The scheduler, the agent and the pilot each had tests against hand-written peers. Nothing ran the three
together through failovers at arbitrary steps, and a test on real processes reaches only a few interleavings.

## Design

- **State machines with models of their services**, rather than the asyncio services on a virtual loop. The
  second option covers more code, but needs a clock for each process patched into every module, and a model of
  gRPC. It was not built. The cost is that three short loops exist twice. `Peers`, `LeaderLink`,
  `ClusterClock` and `FailureDetector` are reused, which is how the cluster-time bugs below were found.
- **Each seed enables its own subset of faults.** Seeds with only pilot faults or only scheduler faults allow
  stronger checks: no attempt is lost, and a feasible request is granted.
- **Check what a message permits, and not only what happened.** The check "no command started after its
  deadline" passed 1,000 seeds, because a Grant has to arrive within milliseconds of the deadline to break it.
  The check "no Grant's `start_by_s` is after the deadline" failed 33 of the next 1,000.

A seed takes about 0.3 s of CPU for 86 virtual seconds and 21,000 events.

## Bugs

| Bug | Seeds that failed | Fix |
| --- | --- | --- |
| A duplicate `Launch` was rejected for its sequence number, and the pilot requeued the attempt that the first copy had started: two attempts at once. One TLS connection does not duplicate, but the protocol says that duplicates are harmless | 45 of 200 | That rejection withdraws nothing; the next `Attached` decides |
| A Grant with a higher version replaced `end_by_s`. Converted with a delayed clock reading, it shortened a walltime or a loan | 2 of 200 | The agent takes the maximum |
| A failover set cluster time back by the age of the freshest heartbeat, up to 0.1 s, so a command could start after its deadline | 33 of 1,000 | A deadline from an earlier term keeps a margin of `leader_timeout_s / 2` |
| A replica that had just started took one changed heartbeat as fresh. Its commit had been slow, and 1.1 s was lost, which exceeds both that margin and `return_margin_s` | 1 of 1,000 | The wall clock supplies the lag, unless the tracked heartbeats rule its value out |
| A pilot renewed no node lease before its first `LeaseRenewed`, and first renewed one heartbeat after `Attached`. It launched tasks meanwhile, and a scheduler outage killed them | 3 of 10,000 | An `Allocation` confirms the lease as of the pilot's start, and a renewal precedes the first launch |
| Counter-proposals iterated over a set of names, so they depended on `PYTHONHASHSEED` | Found by reading | Sorted |

The margin alone was a wrong guess: it assumed that the lag is a few heartbeats. An upper bound of cluster time
from three successive heartbeats would need no wall clock, but would move time forward by about 0.7 s at every
failover, and a new replica has none. It was not built.

Seven further failures in one run were a bug of the workload, which left a resubmitted pilot running.

## Open

- When every replica was down and the wall clock was stepped, cluster time is wrong by the step. The simulator
  does not step wall clocks.
- Each failover can move cluster time forward by the error between two schedulers' wall clocks, up to 1.1 s for
  a warm follower.
