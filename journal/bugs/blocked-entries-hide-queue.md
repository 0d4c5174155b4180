# A thousand entries that could not start hid the rest of the queue

- **Found by** an independent test, as two leads: the hidden entries, and slow plans for 3,000 jobs with distinct `--memory-mb`.
- **Cause.** A plan read the first 1,000 entries, whatever it found. Each pool had a tuple with one item for each distinct constraint, which every lookup hashed again.
- **Fix.** The limit counts only searches. An entry needs none if too few nodes suit it, or if one with the same pools and size and no longer walltime could not start. The tuple is `bytes`. A plan of those 3,000 jobs on 40 nodes went from 0.53 s to 0.02 s.
- **Cost.** A plan reads the whole queue while nodes are free. The limit still applies to 1,000 entries that each have enough suitable nodes now, and a new size or a shorter walltime than those before.
- **Test.** `tests/scheduler/test_queue_depth.py`.
