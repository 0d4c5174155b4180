# Finding rare faults: seeds against reading

## Problem

Each promise check of 0.3.0 found another fault, so a pass said little. The question was which method finds the remaining
ones soonest. Three ran side by side on the source of 0.3.0 and its fixes.

| Method | Effort | Faults of the product |
| --- | --- | --- |
| The simulator | 80,000 seeds on 128 cores in 4 minutes, then twice 128,000 and twice 100,000 | 5 kinds, in 6 seeds |
| The promise check on real processes | 6 minutes on 6 cores for each seed | See [promise-check.md](promise-check.md) |
| Reading for the kinds of fault already seen, each confirmed by a script on the unit tests' harness | About 10 to 15 minutes for each of four readers. The last two also wrote a random driver of the planner | 38 findings, of which about 8 were regressions or gaps of the earlier fixes |

Reading found most. A randomized test finds only what its checker asks about, and neither checker asked whether a rank's
reported state was true, or in which order ranks are. The simulator alone found the races below, which need three or more faults.

## What the simulator found

| Seed | Cause | Fix |
| --- | --- | --- |
| 11029569 | A new leader still had the connection of a dead agent. Its delayed report looked like a restart, and ended the command of its successor | A report states the term of its sender's latest announcement. One of another term is ignored |
| 13118593 | The hello on such a connection put the dead agent's holder job into the record, so the bridge's report of that job's end removed the node | An owned node keeps its description until a report follows the hello |
| 11021353 | A slow commit delayed the announcement to a pilot that had just reconnected, so its lease ran out before it could renew | Its hello restarts the lease |
| 12050239, 12084125 | A leader was paused for 2.7 s, and fired its timers before it read the renewals in its sockets. The default timeouts leave enough slack | After a step of over half of `leader_timeout_s`, it reads for 10 ms first |
| 14056317 | A kill doubles the predicted duration. That exceeded the stay of every holder's node, so nothing started, and nothing could correct it | Without a permanent node, such a task starts on a holder with 90% of the longest stay that the pilot has seen |
| 15078227 | After an outage of unverified duration, a Grant stated the submission's time as its last start. Cluster time had lost 26 s, so that was after the true deadline, though still in the past. Nothing could start | It states minus infinity, and the check stays as it is |
| 11038185 | The check was wrong: a repeated `Accept` that crossed its outcome counted as unanswered | The check compares the accepted offers with the answered ones |

One run of 128,000 seeds was wasted: 0.5% failed because the simulated client did not retry a new `unavailable` answer.
300 local seeds would have shown that.

## Stale rejections

A `resize` was answered with "the pilot is ended" just after `start` had returned. The client had timed out on the new leader and
tried the deposed one, which still had 2 s of authority. Successes and `not_found` waited for a commit, but other errors did not.
Every rejection now does. During a store outage an invalid call therefore gets `unavailable` instead of its cause.

## The planner

No promise checker looks at wasted work or at most planned starts, and the worst finding was there. The reservation
preferred a pilot's surplus node to the clean node that it had just freed. The freed node was offered back and another was
reclaimed, at every plan. On real processes, a job that needed 1 node caused 68 reclaims, and one task had 37 attempts; now
it causes 1. An open handoff also counted with its timeout, which let a long job be backfilled and moved a planned start by 56 s.

The random driver, with checks of planned starts and needless reclaims, flagged 19 of 150 seeds before these fixes. It is
not a test: its remaining findings occur in 0.3% of its seeds, and each finding has a test of its own.

Ranks were in the string order of names, and `NODELEASE_NODELIST` in ClusterShell's. Sorting numerically was not enough, because ClusterShell
reorders names with two numbers. Folding only the last number kept the order, but 1,000 names such as `cn0001.cluster2` took 28 KB. Folding
adjacent names from the last number to the first gives 34 bytes, in 1.2 ms for 300 names against ClusterShell's 1.5 ms.

## Left alone

- A retry of `pilot start` starts a pilot again whose whole walltime passed between the two copies. It would need a stored call id.
- A pilot that releases idle nodes without labels can delay an entry with labels, by 59 s in one seed. The manual says so.
- A `faulty` report of an earlier epoch ends the present ownership. No order of events that delivers one was found.
