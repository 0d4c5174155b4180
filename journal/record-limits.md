# Input that stops a scheduler

## Problem

Three reports, all within the documented limits of 0.3.1:

- An urgent request with 3 MB of labels ended all three replicas, again after each restart. The record held the labels
  twice (6 MB) and committed. The refusal at the deadline quoted them a third time, the value passed the 8 MiB of one
  transaction, and the commit raised. Each new leader loaded the same open request and refused it again.
- 700 queued jobs of 900 KB made a failover take 30 s. A new leader reads the whole ledger before it answers.
- Without `archive_directory`, sealed events were dropped, although the manual said that they stay in the store.

Commands were also about to carry the submitter's whole environment, 5 to 50 KB.

## A limit on each field is not enough

A limit on labels fixes the report, but not a store that already holds such a request, and not the next field. A run's
record also grows with its nodes and their errors, and the event log's checkpoint with the number of pilots. So there are
two layers:

1. **Any record can be stored.** `LedgerCodec` continues a value above 7 MiB under further keys. The redo log already
   made a commit of any total size atomic.
2. **What is received is bounded.** Labels are checked on the server. Stored types cannot carry the constraints in their
   annotations, because they must decode what 0.3.1 accepted. Messages can, and msgspec checks those in C.

`test_extreme_messages.py` puts 17 extreme values into each field of each message, and then runs requests and two
failovers on the state machine. Before the constraints, 9 of its 12 cases failed. One was a crash of every leader: an agent's
epoch of 2^64 - 1 made the next epoch unencodable. NaN in a pilot's totals became `null` in JSON, which no client could
decode. The rest were unbounded text.

Rejected: a generic walk over each received message in Python. A pilot's renewal has about 27 numbers for each node, so
that would cost the leader more than applying the message does.

## Commands

| Option | Result |
| --- | --- |
| A byte limit on the queue only (the first plan) | It bounds the load at a failover. But each change of a run's state rewrote its command, twice for an urgent request: 1,000 jobs of 50 KB that start together make a commit of 50 MB, on which a handoff would wait |
| Share equal commands by digest | Jobs differ in an argument or a variable, so it saves nothing in the worst case, and it needs reference counts |
| Load a queued job's command only when it starts | No load at a failover, but the state machine would have to wait for I/O before a grant |
| The limit, and a command above 4 KiB under its own key, written once (chosen) | A change of state writes less than 1 KB. Ended runs keep no environment |

The limits, 80 MiB for a user and 192 MiB in all, admit about 1,200 uncompressed environments of 50 KB for a user. Urgent
requests are counted apart, so a full queue refuses none. The reproduction now queues 94 jobs of 900 KB, and its request
after the leader's death was granted in 0.9 s on a shared machine. Followers that keep the ledger loaded would remove the
load altogether, and the limits could then rise.

## Other calls that held the loop

Found by reading each endpoint for work that the admission queue does not charge:

| Call | Fix |
| --- | --- |
| Urgent requests skip the queue, with bodies of up to 8 MiB | One above 256 KiB is queued |
| A 1 MiB command for 1,000 nodes was encoded and encrypted in one iteration | 32 MiB of grants for each step, the newest first, and 2 GiB for a launch |
| Any number of long polls on one run built their answers in one iteration | One waiter of a topic resumes in each iteration |
| A call with `wait=0` suspended, and so was charged only the fixed cost | It no longer suspends |
| Each waiter for one node's events scanned all 10,000 events after every event | It scans only the new ones |
| 10,000 events that each name 10,000 nodes are loaded at a failover | Events are sealed early above 2 million names |

## Events without an archive

Sealed segments now go to the store if the directory is unset or fails, and move to the directory when it works. That
also replaces the backlog of unsealed events, after which events were lost. The store's share is a quarter of its quota.
Without a bound, events would in the end refuse all submissions, and no command purges them.

## Results without an archive

One array of 2,800 tasks with 4 KB of output each took a store of 16 MB above 60%, where everybody's submissions are refused,
because launches stopped only at 90%. Archiving to `output_directory` by default was rejected: that directory need not survive the
loss of a machine, and a broken archive would still fill the store. Instead the share that limits a pilot's submissions also limits
its launches, from 40% on. It counts only results, since a pilot that waited for the size of its queued tasks could never shrink.
The margin to 50% covers the results in the log, which are counted at the next snapshot.

A review found that a fixed 40% let one user stop the pilots of others: queued tasks may fill 50% of the store, and 1% of results, or 0.05%
for a user with 20 pilots, then waited for a purge. The limit is now 55% minus the pilot's share, and at least 40%.
