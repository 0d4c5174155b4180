# Old events were deleted without an archive

- **Found by** a comparison of the manual's pages. One page said that they are deleted, and two that they stay.
- **Cause:** the leader deleted the oldest segments above a quarter of the quota.
- **Fix and cost:** it logs an error and keeps them. A site without an archive therefore fills its store in the end, and new work is refused
  until it sets one. The test that asserted the deletion now asserts the opposite, and a second one keeps its other checks.
- **Tests:** `test_events_stay_beyond_the_share_of_the_store`.
