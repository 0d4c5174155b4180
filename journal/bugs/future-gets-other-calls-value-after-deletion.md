# A future got another call's value after its pilot's deletion

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A suspended program read the results of a new pilot with the same name. A wait for tasks did the same.
- **Cause:** A new queue repeats task ids and cursors, and no call named its queue.
- **Fix:** A pilot states its queue id in a header, and refuses a call with another `queue_id`. The executor,
  `Allocation`, Snakemake, each command, and the SDK's waits and iterators send it.
- **Tests:** `tests/reproductions/clients/future_gets_other_calls_value_after_deletion.py`,
  `tests/client/test_deleted_pilot.py`.
