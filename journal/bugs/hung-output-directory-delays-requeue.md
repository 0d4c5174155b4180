# A hung `output_directory` delays a dead node's tasks (open)

- **Found by** a review of the weakened promises.
- **Symptom.** They wait up to `outage_limit_s` longer.
- **Cause.** The pilot cannot revoke the node's [permit](../head-outages.md), and cannot tell a dead node from one that still reaches the file system and extends its lease.
- **Why it stays.** An earlier repeat could overlap the first attempt. A fix needs a second way to revoke a permit, and none was tried.
- **Test.** `test_task_of_a_dead_node_is_repeated_soon_although_the_output_directory_hangs` in `tests/pilot/test_adoption.py`, which is expected to fail.
