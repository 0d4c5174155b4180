# A retried cancellation reaches a later pilot of the same name

**Found by.** An independent test of the fixes to tasks, as a lead.

**Symptom.** The answer to `task cancel --all` was lost, and the pilot was deleted and started again before the retry.
The retry was applied to the new pilot. So was that of a purge or a resubmission.

**Cause.** Only methods with several requests named the queue's id, and a new queue does not know the call's id.

**Fix.** These three methods fetch the queue's id first, and each copy names it.

**Cost.** One more request for a cancellation or a purge. A pilot of release 0.4.0 sends no queue id.

**Tests.** `tests/client/test_recreated_pilot.py`.
