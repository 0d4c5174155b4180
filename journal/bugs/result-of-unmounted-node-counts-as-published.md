# An absent result counted as published

- **Found by** an independent test of tasks. A node wrote below its mount point, and the dependent ran without `DIR/ID`.
- **Cause:** an absent directory was taken for one that the task had removed.
- **Fix and cost:** an absence is an error; see [success-precedes-publication.md](success-precedes-publication.md). The node fails the
  attempt at once, and the pilot after 120 s in which it sees the staging directory without the attempt's. A task that removes its directory
  now fails, because that looks the same as a mount that returned during the attempt.
- **Tests:** `tasks/result_of_unmounted_node_counts_as_published.py`, `tests/pilot/test_staged_tasks.py`.
