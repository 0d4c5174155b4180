# A release turns `unavailable` into `granted`

**Found by.** An independent attempt to break the fixes of runs and notices.

**Symptom.** After an init was paused across the deadline and the request was released, it was `granted`, although no
rank had started.

**Cause.** The release ends a `starting` rank as `killed`, which `get_urgent_status` takes for started.

**Fix.** None was tried; it is open. `not_started` could be false too, because an init can be killed between a start and
its report. The record needs to say whether a start was ever confirmed.

**Cost.** None.

**Test.** `tests/reproductions/faults/release_turns_unavailable_into_granted.py`.
