# Task throughput

## Problem

One pilot ran 775 to 1,190 command tasks a second on an overloaded machine, against a target of 2,100, and nothing
had been profiled. The first guess was that the pilot's Python was the limit. It was not: with
`benchmarks/throughput.py` on 8 cores, a task cost 1.5 ms in its own process, 0.6 ms in the init, 0.3 ms in the
agent, 0.3 ms in etcd and 0.2 ms in the pilot. The init already used `posix_spawn`, and small output already
made no file.

## Each change alone

The commits in order, on 8 pinned cores of a shared VM: 8 nodes of 7 slots, 15,000 tasks, three alternating
rounds. The host's speed drifted by 25% between runs, which hides most steps in the rate. So the table gives CPU
time as a percentage of the tasks' own CPU time in the same run.

| Change | Commit | Agent | Init | Pilot | Store | Tasks/s |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | `f3a2072` | 19-23 | 48-79 | 12-14 | 19-22 | 2,328, 3,126, 2,706 |
| Spool in one file | `fcec619` | 17 | **30-32** | 11-12 | 16-17 | 2,806, 3,646, 3,785 |
| One wake-up for each exit | `2a028db` | 15-17 | **26-28** | 11-12 | 15-18 | 3,040, 4,230, 2,968 |
| Paced commits | `cc5552a` | 15-16 | 28-29 | 10-11 | **13-14** | 2,764, 3,817, 2,884 |
| Window sized by duration | `469c4a9` | 14 | 26-28 | **8** | **7-8** | 4,401, 3,976, 3,661 |
| Process group, not session | `51ba6d6` | 15-17 | 28 | 9 | 8 | 4,423, 3,813, 3,549 |

- **Spool.** An outcome was an inode that the init created and the agent deleted. An append-only file was the
  obvious replacement, but it has two writers that can be killed in mid-write, and its compaction needs a
  handshake with an init that may be stopped. Fixed cells need neither. They cost a sparse file that stays at
  its peak size.
- **Wake-ups.** A dying process closes its pipes before its parent gets SIGCHLD, so the init woke up to three
  times for one exit. It now keeps the write ends, at two more descriptors for each attempt. Reusing pipes was
  rejected: a descriptor that a task passed to a daemon would write into a later task's output.
- **Paced commits gained almost nothing alone.** A window of `slots + 64` tasks was half empty every 20 ms, which
  forces a commit. With the larger window, both halve the store's cost. The price is that an outcome is
  confirmed up to 0.2 s later, and that a failover holds up to 4,096 more tasks if they are shorter than 0.3 s.
- **`setsid`** took 3.8% of all samples, in `sched_autogroup_create_attach`. Its removal does not show in the rate
  on 8 cores. That row also has an unrelated change of the TLS layer, and a smaller denominator.

Three later changes were not timed alone: one confirmation for each node and commit, one write to the init for
each frame, and conditions that the pilot evaluates without resuming their tasks (`Event.wait` was 3 to 5% of
its samples).

## On 32 quiet cores

[earlier-measurements.md](earlier-measurements.md#task-throughput) has the result: 8,626 to 10,865 tasks a second before and
14,542 to 15,519 after, for one pilot. So the release already met the rate targets, and the first figure had
measured the overload. The bottleneck has now moved to the pilot's core, at 62% of the better of two spawn rooflines.
The slot idle time's p99 rose by about 2 ms while its median fell; we did not find out why.

- **A wrong guess: `munmap`.** In one run on a host that withheld the vCPUs for 58 s, the init took 2.4 ms for each
  task, and one pilot ran 4,070 a second against the release's 4,665. We suspected TLB shootdowns from the stack
  that `posix_spawn` maps, and tried `vfork` through `_posixsubprocess`: 14,313, 14,582 and 14,387 against 14,542,
  15,519 and 15,076. No gain, and the 2.4 ms did not return on a quiet host.

## Functions

With 8 workers the pilot used 92% of a core for 2,500 calls a second. Each read of results needs a commit, and
the client read again at once. It now waits 50 ms between reads while it has a backlog, and the pilot used 57%.
Trimming the worker (only changed variables reset, no `cloudpickle.Pickler` for plain values, no file object)
changed nothing: 4,795 to 5,903 calls a second without it and 5,005 to 5,924 with it, so it was dropped.

With 8 slots against 8 Dask workers on 8 busy cores the ratio is only 1.1 to 1.2 (2,336 to 2,705 against 2,105 to
2,182 a second). No process is saturated: a slot waits for six wake-ups between two calls, while Dask queues calls
on its workers. With 32 slots on the same cores it is 1.8 to 2.1 (3,746 to 4,327).

Results above 4 KiB were read one by one, at four commits each: 52 to 56 results of 100 kB a second. With 16
threads it is 275 to 326.

Their files are deleted by a call of their own. `task purge` would do it, but forces a snapshot and erases the
task's record. A worker cannot delete a payload, because it does not know that its attempt will be recorded.

## Peers

Our first Dask set-ups flattered us. `LocalCluster` and `SubprocessCluster` ran 770 to 980 empty functions a
second; `dask scheduler` and `dask worker --no-nanny`, with the settings in their environment, run 2,100.

On 8 busy cores, three alternating runs of 8,000 commands, in tasks a second:

| Nodes x slots | nodelease | Parsl | Dask | HyperQueue |
| --- | --- | --- | --- | --- |
| 8 x 1 | 1,047, 1,716, 1,571 | 783, 1,319, 1,174 | 622, 965, 876 | 724, 1,206, 1,169 |
| 8 x 4 | 2,022, 2,748, 2,417 | 1,182, 1,331, 1,242 | 869, 1,280, 1,137 | 1,283, 1,228, 1,115 |

conda-forge had no `hq` program, so HyperQueue runs inside its Python package. If it forks for each task, as we
believe, the interpreter's memory makes that slower than in `hq worker`.

## The storm

50 of 150 nodes on 8 cores, three alternating runs of 10 requests, `f3a2072` against `51ba6d6`: start latency p50
0.47, 0.37 and 0.35 s against 0.32, 0.38 and 0.33 s; regrowth p50 0.61, 0.56 and 0.53 s against 0.39, 0.46 and
0.39 s.

## Not shipped: a queue on the node

A slot waits for one round trip to the pilot, and each task costs a frame in each direction. The TCP send is the
largest item in the pilot's profile (40% of its samples), and a frame's round trip costs 21 µs in a hot loop but
several times that with cold caches. Launches that wait on the node would batch the frames. From the CPU
figures we estimate a gain of 15% for empty commands, and more for empty functions on few slots. It would need
a way to take tasks back from behind a long one, and attempts that are running for the pilot but not for the
victim costs. A task of 0.4 s already loses only 1% to the round trip.

## Functions on 8 workers

A slot's cycle took 2.1 ms, at 3,700 calls a second on 32 idle cores. A call cost 0.25 ms of CPU in the worker, 0.18 in
the init, 0.21 in the agent and 0.19 in the pilot, and 0.25 ms of waiting for a core after its six wake-ups. The rest is
queueing: the pilot was 70% busy, and each agent 40%. In the agent and the init the largest items are the sends, which
wake the next process, so their Python was left alone.

Each change on 2 nodes of 4 slots, in three rounds of two runs of 8,000 calls:

| Change | Calls a second | Mean | Verdict |
| --- | --- | --- | --- |
| None | 3,513 to 4,013 | 3,785 | |
| The worker resets its environment after its answer (`3bc64b6`) | 3,698 to 3,895 | 3,799 | Replaced |
| The pilot writes launches at once, not in the loop's next iteration (`5680989`) | 3,781 to 4,526 | 4,085 | Kept |
| Both | 3,798 to 4,273 | 3,974 | |
| Both, and results are read every 0.1 s, more often as the backlog ends | 3,852 to 4,187 | 4,011 | Dropped |
| Both, and the window is refilled in steps of 1/32 | 3,906 to 4,269 | 4,114 | Dropped: within the noise |
| Both, and submissions of 2,000 calls | 3,782 to 4,067 | 3,882 | Dropped |
| Both, and one more launch for each slot waits in the agent (`88ecab3`) | 5,242 to 5,992 | 5,675 | See below |

- **A wrong guess: work after the answer is free.** It gained nothing, probably because the kernel wakes the init on the
  worker's core. `529e0a4` removes that work instead: it compares plain dictionaries and opens no file object.
- **A draft's gain did not return.** It had such a worker (0.19 ms a call), the pilot's change and one to the
  [client's lock](python-workers.md#the-parsl-executors-slow-submission), and ran 4,228 to 4,826 against 3,520 to 3,969.
  What shipped runs 3,554 to 4,013 against 3,303 to 3,712 for 0.2.0, six runs each: 6% in the mean, with overlapping
  ranges. The lock was never timed alone on this workload, so it is the first suspect. The other is the later commits.
- **The queue on the node gains 43%**, to about 2.4 times Dask's rate, and is the next step. The prototype only has the
  rate. A complete one must return a waiting launch on `Cancel`, `Revoke` and `Attach`, and after a few milliseconds behind
  a long call, and must keep it out of the victim costs. One promise it cannot keep: when a node is lost, the pilot cannot
  know whether a waiting launch had started, so it would count as a lost attempt. Today that holds only for a launch in
  flight.

## Distinct commands

With 32 nodes of 2 slots a distinct command cost the pilot 135 µs, and the rate was about HyperQueue's. Part of that was the layout: each
task had its own frames. With 7 slots it was 95 to 99 µs, of which the state machines alone took 54. Their profile was flat, at 210 Python calls
for a task. The table counts instructions for a task with Cachegrind, in a loop without sockets that includes the modelled outcomes.

| Change | Instructions | Gain by itself |
| --- | --- | --- |
| None | 281,000 | |
| An entry that differs from its predecessor only in `command` has only that checked; JSON that equals its own encoding has no repeated key | 245,000 | 36,000 |
| Consecutive tasks of a lane are admitted without the heap | 225,000 | 19,000 |
| `Placed` and `Ended` bypass the `match`; structs replace named tuples; a repeated directory is not hashed | 207,000 | 19,000 |
| A node's tasks are taken in one step while no placement rule applies | 172,000 | 34,000 |

On 32 cores, before (`d3a13ac5`) and after (`9b68c1a0`). The host withheld the vCPUs for 138 to 774 s in two of the three rounds, which
show only that overload, so **one round** is usable. The former code had three further quiet runs, which are in parentheses.

| | Before | After |
| --- | --- | --- |
| `throughput.py --distinct`: the pilot's µs for a task | 97 (95 to 99) | 73 |
| Its tasks a second | 10,027 (9,893 to 10,256) | 13,041 |
| `peers.py`, 32 nodes of 8 slots | 11,527 (9,290 to 11,194) | 14,122; HyperQueue 9,701 |
| 32 nodes of 24 slots | Not run | 17,422; HyperQueue 9,985 |

Three more alternating rounds with 24 slots, against `e69d8c6d`, with 0.5 to 23 s withheld: 11,343, 12,428 and 11,341 a second before, and 16,102, 14,266
and 15,887 after, beside HyperQueue's 8,902, 8,332 and 8,375. In `throughput.py` with those slots the pilot took 61, 61 and 70 µs, and was still 83 to 89% busy.

That is **1.7 to 1.9 times HyperQueue's rate, and the target of 2 is missed.** More slots put more tasks into each frame, which is what a
queue on the node would do, so that was not built. Nor was a second dispatcher process, because the machine's own limit is close: at 7 slots a task
cost 1,128 µs in its own process, 395 in the supervisor, 146 in the agent, 73 in the pilot, 45 in the store and 27 in the schedulers. That sum
allows 17,600 a second on 32 cores. Bare spawn loops reach 24,900, so 20,000 needs 200 µs less in the supervisor and the agent, and 50 µs in the pilot.
