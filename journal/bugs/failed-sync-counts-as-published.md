# A failed sync counted as published

- **Found by** a reading of the code. A power loss could have undone the rename of a reported success.
- **Cause:** the publisher settled a task at its rename.
- **Fix and cost:** only the sync settles it, and it is repeated; see [success-precedes-publication.md](success-precedes-publication.md).
  The user must be able to read `DIR`.
- **Tests:** `test_failed_sync_is_repeated_before_the_success`.
