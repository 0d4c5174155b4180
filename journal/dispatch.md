# Dispatch without a commit in front of each launch

## Problem

Two attempts of a task must never run at once, across pilot failovers, and a slot should idle for less than
20 ms between tasks. A commit before each launch puts the store's latency into every gap.

## Options

1. Commit (task, node), then launch. Simple, but every slot waits for a commit. Not built.
2. Commit assignments ahead for each node. A task is then stuck behind a long one on its node, and each
   reclaim has to take assignments back. Not built.
3. Commit a window of launchable attempts that are bound to no node, and the set of nodes that may be used
   (sessions). Launch at once, and log the placement afterwards. Chosen.

The price of 3 is paid at failover: a window task without a placement could be on any open session, so it is
held until all of them have answered or timed out. One silent node delays about one task for each slot.

## What failed

- **A fenced incarnation deleted its successor's outcomes.** An agent pushes outcomes to every connection of
  the queue. The old process did not know the attempt, had nothing to log, and confirmed it at once. The
  successor later found the attempt in neither list and ran it again. The random-fault test
  (`tests/pilot/test_random_faults.py`, against the agent's real fence) found this on its first run. Now
  each confirmation waits for a commit that starts after the outcome arrived, even an empty one. Reads wait
  for one too, or a fenced process could answer "unknown task" or "nothing is queued". 1,500 further seeds
  passed.
- **Large requests cost the pilot its lease.** Cancelling 1 million single entries in one record took 28 s
  on an overloaded machine, and the scheduler replaced the process. Cancellations are now split into records
  of 5,000 entries, and validation and replay run in a thread. A failed task with that many dependent
  entries is still one step.

## Sealing instead of snapshots

Results are most of the state and have to stay readable, so a snapshot would not bound the store. Sealing
does: it merges small batches, and moves them to `archive_directory`. A snapshot would shorten replay, and
is the next step if failover after millions of finished tasks matters. It did, and snapshots have since replaced
sealing: see [queue-depth.md](queue-depth.md).

## Figures

Other work shared the 32 cores (load average 40 to 840), so these are upper bounds on time, not benchmarks.

| Measurement | Result |
| --- | --- |
| Replay of 1 million queued entries, in process | 3.2 s of CPU; 2.4 MB of log |
| Replay of 1 million finished tasks, in process | 11.1 s of CPU; 17.6 MB of log as one batch |
| SIGKILL until the API answers, real cluster, 1 million queued entries and 60,000 results | 5.6, 5.7 and 5.7 s |
| Pilot CPU for each `true` task, real cluster, 64 slots | 260 to 307 µs |
| Pilot memory | 64 MB empty; about 0.5 kB for each result; 1.1 GB after submitting 1 million entries |

## An attempt that nobody saw

The fault test with a series of SIGKILLs once found `attempt_count` 2 for a task whose probes showed three starts.
The result was right. By the order of the faults, a pilot died between a launch and its `Placed` record, and the
node's agent had been killed too, so no report named that attempt. A new incarnation now counts its held attempts
whenever an inherited session ends without a complete answer. That can count one that never started, which is the
safer error for a user who asks whether side effects may have been repeated.
