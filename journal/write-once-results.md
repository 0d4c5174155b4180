# A published result is written once

**Problem.** A restore undoes the record of a success, but not its `DIR/ID`. Up to 0.5.0 the pilot and the node moved such a
result to `before-restore-*`, and the restore of a newer backup moved it back. To know whose result it was, they read two
extended attributes, a `.queue-*` file and `ctime`. That took 242 lines and eight bug reports, and four issues stayed open. Three
of them lost a result or kept a wrong one: NFSv3 has no attributes, a `chmod` advances `ctime`, and a directory can be
unmounted during the 30 s in which the pilot tried.

| Option | Verdict |
| --- | --- |
| Move results, with better evidence of their origin | Each fix had caused the next bug. A move that fails still leaves a wrong state |
| A directory for each generation | Dependents have `DIR/ID` in their commands |
| Fail every repeated task whose result exists | Safe, but the user must delete complete results and compute them again |
| **A receipt in the result, and no move** | Chosen. A task that finds its own receipt succeeds without running |

A model with 2,000 random histories of two queues, with cancellations and restores of any backup, changed no result and recorded
no foreign one. `tests/pilot/test_write_once_results.py` runs such histories on the real functions, with staging.

One earlier test was wrong: it expected a task that is cancelled after a restore to have no result. That result is complete, and
clients were told of its success. Only the record is lost.

## Details that the model lacked

- **The adoption is checked twice.** The first idea was to run an empty attempt, and let the publisher find the receipt. If the
  user deletes the result in between, that publishes an empty directory. So an adopting attempt has neither a directory nor a
  marker, and only the receipt can settle it. No message changed: a pilot of 0.5.0 fails such an attempt.
- **A restore repeats attempt names.** An older backup's attempt can empty `ID.1`, which a newer backup has recorded as a staged
  success. The node now deletes that name's markers first, and the publisher always requires the marker or the receipt.
- **Ids alone do not name a task.** The copy of a local cluster's directory has the same queue and issues the same ids, so another command
  succeeded with the first one's result. The receipt also has a digest of the task. That of its submission would refuse a resubmitted task.
- **rename(2) replaces an empty directory,** so the publisher looks first.
- **A task can copy or link a receipt** with `cp -a`, `-al` or `-as`. The receipt is therefore a new file, written just before the rename.

## Cost

The receipt and its directory are synced before the rename. These are the median and the maximum of 9 alternating calls of the
publisher, on ext4, on a host with a load of 49 on 32 cores.

| Publisher | 1 result | 50 results |
| --- | --- | --- |
| No receipt | 0.8 ms (1.3) | 5.7 ms (8.2) |
| Receipts, one at a time | 2.2 ms (3.5) | 88 ms (101) |
| **Receipts, 16 threads** | 2.3 ms (2.5) | 34 ms (74) |

A batch shares little of that cost, because most of it is not the sync. In 15 alternating calls for 50 results on a loaded host:

| Publisher, 16 threads | Median (maximum) |
| --- | --- |
| No receipt | 9.6 ms (14) |
| Receipts without any sync | 25 ms (44) |
| **Each receipt synced by its thread** | 34 ms (59) |
| The receipt's rename before both syncs | 37 ms (44) |
| All receipts written by one thread, and then synced by 16 | 26 ms (30), but it needs a second pass with its own errors |
| All receipts written, and then one `syncfs` | 21 ms (191), because it waits for every other writer |

So one directory takes about 1,500 results a second there. The node could write the receipt within the sync that it makes
anyway. That was not built, because the publisher would still have to write it for agents of 0.5.0.
