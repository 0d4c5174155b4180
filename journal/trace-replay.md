# Trace replay: the real scheduler for a year of virtual time

## Problem

A year at 4,000 nodes should take minutes, and the scheduler must be the production code. By arithmetic, the
production cadence is out of reach: heartbeats alone are 3e10 messages a year, and two-minute tasks on a quarter
of the nodes are 2e9 attempts. All times below are CPU times on a shared, overloaded machine.

## Options

| Option | Result | Kept |
| --- | --- | --- |
| No heartbeats: liveness timeouts of 1e12 s | Needed. `node_lease_s` keeps its default, because it also caps the back-off after a declined offer | yes |
| Tasks in closed form, for each slot | The cost depends on ownership changes only. A property test compares it with running each task | yes |
| The real negotiator over those tasks | The pilots' side is 11% of a profiled replay | yes |
| One simulated node for each real node | 10 days of Theta: 621 s for three policies, so hours for a year | `--group-size 1` |
| One for 16 real nodes | The year: 510 s for three policies, about 210 s for the slowest | the default for Theta |

The scheduler's plan walks all nodes, and the replay needs about five plans for each job. Groups divide that
cost. They are wrong for a trace of small jobs, so the default group size comes from the measured rounding
error. Over 10 days, utilization agrees within 0.5 points between group sizes 1 and 16. One mean wait differs by
20%, and the waste of 40 requests by up to 17%. An incremental plan would make such traces fast; it is not built.

Pilots are a closed loop (a new one when the last ends), because Theta's load is already 75% and a fixed arrival
rate on top could make the queue grow without bound. The cost is that pilots' work differs between policies.

## What the replay found in the scheduler

| Finding | Evidence | After the fix |
| --- | --- | --- |
| The bound on backfill's supply counted loans and promised nodes, so most of the queue ran a full node selection in each plan | 15 days: 177,136 selections, 9.7 s | 1,662 selections, 5.9 s, and a byte-identical result |
| Victim selection counted a task as saved if it ended by the kill, but the signal comes `notice_s` earlier. It preferred nodes whose oldest tasks were then killed | 2 of 16 nodes, 11 seeds: mean waste 42.5 s a slot, worst 62 | 36.9 s, worst 41. For 30 of 100 nodes: 45.3 to 44.2 |
| Under `headroom_limits_jobs`, the reservation ignored the headroom, so backfill took it and the first job starved | 15 days: 46 of 286 planned starts missed, by up to 24 h. 30 days with loans: utilization 81.5%, mean wait 69 h | None missed; 99.1%, 21 h |

Without urgent requests and with the default policy, 750 reserved jobs over the three policies all started within
0.02 s of the earliest time that was ever planned for them.

## Wrong guesses

- Loans were expected to be the main gain. They add at most 0.1 point over reclaim, since a reservation takes the
  latest nodes and pilots grow on the others. Their measured benefit is 12% to 15% fewer killed tasks.
- Killing whole pilots was expected to waste far more task work. With two-minute tasks and recorded results it
  wastes only 14% to 17% more; its cost is the pilot's return to the queue.
- Reclaim was expected to leave batch waits alone. The mean rises by 7% to 21%, and by 14% to 28% with loans. A
  killed pilot frees its nodes early, and a firm loan keeps a job from starting before its plan. Either may be the
  cause; they were not separated, and there is one seed.
