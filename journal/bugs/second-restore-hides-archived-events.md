# A second restore hid archived events

**Found by** an independent test of the operator's tools. After the restore of an older and then of a newer backup, 20 of 45 events were missing, and abandoned ones appeared.

**Cause.** `list_segments` preferred the highest term, which was that of the abandoned generation.

**Fix.** It follows the segments back from the store's checkpoint. Each names its predecessor's last sequence number, which is [now unique](restore-reuses-event-sequences.md).

**Cost.** None. Segments of two restores by 0.4.0 can still have equal numbers.

**Tests.** `tests/reproductions/operations/second_restore_hides_archived_events.py`, `tests/scheduler/test_event_log.py`.
