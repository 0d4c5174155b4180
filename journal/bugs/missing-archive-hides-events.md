# A missing archive hid events

- **Found by** a reading of the code. `events --after 0` would begin after the archived events, without an error.
- **Cause:** a missing directory counted as one whose files the operator had deleted.
- **Fix and cost:** without the markers, a query that needs a segment outside the store fails; see
  [unmounted-archive-loses-queued-tasks.md](unmounted-archive-loses-queued-tasks.md).
- **Tests:** `test_unmounted_archive_gets_no_segment_and_hides_no_event`.
