# A later advance notice forbids a reserved request

**Found by.** An independent attempt to break the fixes of quotas.

**Symptom.** An advance notice within tomorrow's reservation made one within today's `forbidden`.

**Cause.** All advance notices counted against the reservations at the new one's start.

**Fix.** Nodes that the user's other reservations cover do not count.

**Cost.** The nodes set aside for a user can reach the quota plus all of that user's reservations.

**Test.** `tests/reproductions/scheduler/later_notice_forbids_reserved_notice.py`.
