# Clients saw a success before its result was published

- **Found by** an independent test of tasks. With an fsync of 8 s a task was `succeeded` without `DIR/ID`, and a purge abandoned the rename.
- **Cause:** the success was committed first, and only the pilot's memory knew of a failed rename.
- **Fix:** the record `Staged` keeps the outcome and frees the slot, and the task stays `running`. `Ended` follows the rename and its sync.
  So no listing, result stream, purge or dependent can see the success earlier. Renames have left the path of commits.
- **Failed attempt:** the first version discarded a reply after 5 s and repeated the sync, so on this file system no task ever succeeded.
  A late reply now counts.
- **Cost:** log format version 4, and one more commit for each batch of results.
- **Remains:** a success that 0.4.0 recorded and did not publish stays `succeeded`. A new pilot renames it
  [once it can see the staging directory](former-success-unpublished-without-mount.md).
- **Tests:** `tasks/success_precedes_publication.py`, `tests/pilot/test_staged_tasks.py`. `test_publisher.py` and
  `test_recent_publications.py` now call the publication after the commit, and replay a success of version 3 for the listing.
