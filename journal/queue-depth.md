# Ten million queued tasks, and a queue that does not grow

## Problem

A pilot kept each entry and result as Python objects and replayed its whole log at a failover. With 1 million
distinct commands it took 1,350 bytes a task, failed over in 5.4 to 6.2 s, and stalled for up to 4.9 s during a
submission or a cancellation. Each million finished tasks added about 0.5 GB and 11 s of replay
([dispatch.md](dispatch.md)), and nothing could be deleted.

## Options

1. **Snapshot the objects.** It bounds the replay, but not the memory, and encoding 10 million objects stops the
   loop. Not built.
2. **SQLite as a rebuildable index.** Prototyped in `benchmarks/queue_designs.py`, commit `f409317`.
3. **Compressed blocks, a byte of state for each task, and snapshots of write-once pages.** Chosen.

Two million commands with keys, half of them run; CPU seconds of three alternating runs on one core:

| Step | SQLite, no journal or fsync | Blocks |
| --- | --- | --- |
| Validate and submit | 17.6 to 25.5 | 30.1 to 43.2 |
| Run 1 million | 9.8 to 13.7, the index alone | 21.2 to 29.5, with the state machine, log and snapshots |
| Failover to another machine | 20 to 29 to rebuild, before reading any log | 0.20 to 0.26 |
| Snapshot | 0.69 to 0.79 for a local copy, growing with the queue | Only the new pages; included above |
| Cancel 1 million | 1.35 to 1.59 | 0.015 to 0.034 |
| Page of 10,000 finished tasks | 0.023 to 0.029 | 0.09 to 0.14 |
| Stored | 360 MiB | 66 MiB |

SQLite submits keys and lists faster, and needs less code. It loses at the failover: the successor is on another
machine, so it rebuilds, which misses 10 s, or it needs a recent copy of the whole file on the shared file system.
A live file there is unsafe, because a replaced pilot may still write to it. Its work would also add to the state
machine's cost for each task, and the fault simulator could not interrupt it.

## Decisions

- **The order of tasks is derived, never stored.** Blocks and states give the ready heaps and the dependency graph.
  So a snapshot's size does not depend on the graph, and indexing runs in 3 ms slices. The price is a record type:
  dependents are cancelled by explicit `Abandoned` records, so that replay needs no index. That also removed the
  one-step cancellation of a million dependents.
- **Segments are never rewritten.** Copy-on-write pages would need garbage collection in the archive, and an older
  backup of the store would then refer to deleted files. Instead each snapshot adds a page to each bucket of 1,024
  ids that changed.
- **Results are stored by id**, and the completion order is a list of ids. Readers of the cursor are nearly always
  at its end, which is in memory, while listings read old ids.
- **Keys stay in memory as 5-byte fingerprints.** Every new key needs a negative answer, so a cold index would still
  need a filter. This is the one cost that grows until a purge: 10 bytes a key.
- **The log and the snapshot logic await only a small storage interface.** The simulator runs the production code
  instead of a model of the log.

## What failed

- **The garbage collector took 40% of a dependency chain's submission** (5.4 of 13.2 s for 500,000, with pauses of
  0.3 s; shared machine). `array` objects and one-element lists are tracked. With `bytes`, an inline first waiter
  and a young threshold of 20,000 it took 0.35 of 8.2 s, and the recovery went from 3.9 to 1.7 s. The threshold
  alone removed 1.6 s from the validation of 1 million plain commands.
- **Random priorities defeated the blocks.** With 1,000 levels every launch decompressed a block: 338 µs a task. A
  block now ends at 64 priorities: 97 µs, at the same bytes a task (shared machine).
- **Random crashes alone missed two planted bugs** in 12 seeds: deleting files without comparing terms, and dropping
  pages by the live instead of the captured states. Both need a pilot that pauses at one step while its successor
  completes a snapshot. A test now pauses at every step in turn, and catches both.
- **A purge could strand a waiting client.** Result pages first skipped purged tasks silently, so an `Executor` whose
  result was purged unread would have waited for ever. Pages now name the purged ids.
- **Submitting did not get faster**: 11.2 to 12.8 s a million, against 13.1 to 20.6 s. It is the per-entry validation
  in Python. The cost of running a task is level too: 19 to 25 µs in an array against 20 to 22, and 26 to 29 µs
  for a distinct command in both.

The crash test then passed 300 seeds, and the fault simulator 1,000 with snapshots and purges.

## Version 1

400 random logs written by 0.1.0 were compared after replay and after a snapshot. Ids, states, results, receipts,
the next tasks and the cursor of every result are equal. Two details differ for cancelled dependents: their order
within one cascade, and which of several failed dependencies `reason` names. Version 1 also gave that reason to
tasks of the same array that a user had cancelled before.

## Next limits

- A different `after` for each task costs 400 bytes and 8 s of failover for each million. Indexing blocks only when
  their dependencies are close would remove both.
- A large submission is one batch, so other commits wait behind it: 0.5 s for 500,000 commands, and up to 4.7 s for
  a chain, whose indexing slows each step of the commit. The loop and the lease renewals continue.
- The key index is rebuilt at each failover. With 10 million keys, the first submission with a key waited 23 s on a
  loaded machine. Sorted runs of fingerprints in the segments could be searched as they are.
- The snapshot lists every page. At some 100 million unpurged tasks that list should become pages itself.
- The record of an ended pilot, and its last snapshot, stay in the store for ever.

## Indexing keys in place

Each key copied its whole shard, which has 1.5 kB at 10 million keys. Shards are now `bytearray`s, and one addition of
long integers gives a batch its base. Indexing 10 million keys alone took 12.7, 10.9 and 13.7 s before and 5.8, 6.7 and
5.6 s after (an idle VM, alternating), for one more byte a key. What remains is cache misses: with 4,096 shards instead of
65,536 it halves again, but a look-up takes 10 µs instead of 2.6 at 5 million keys (shared machine).

The failover still misses 10 s: on 4 cores of a shared machine it took 16.7 s at 10 million keys and 4.2 s at 3 million,
one run each. Another run, while that machine was overloaded, failed its gate, because the 40th urgent request was refused.
Its reason was not kept. The benchmark has two nodes, so two earlier commands that start slowly would explain it.
