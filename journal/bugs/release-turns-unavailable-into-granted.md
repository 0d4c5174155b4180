# A release turns `unavailable` into `granted`

**Found by.** An independent attempt to break the fixes of runs and notices.

**Symptom.** After an init was paused across the deadline and the request was released, it was `granted`, although no
rank had started.

**Causes.** (1) The release ends a `starting` rank as `killed`, which `get_urgent_status` took for started. (2) The SDK
answered `unavailable` shortly before the nodes' last start. The release then resumed the init, which executed the
command and signalled it at once. So a fix of (1) alone left the script failing.

**Fix.** The record counts the killed ranks whose node never reported a start, and they make no grant. They stay `killed`:
`not_started` could be false, because an init can be killed between a start and its report. The last start now is no
later than the SDK's answer; see [rank-loads-after-deadline.md](rank-loads-after-deadline.md).

**Cost.** One optional field in a request's record. A request that is released between its commit and its first start is
`unavailable`. With `--start-after`, the margin is a part of the time after the notice, so a start can still follow the SDK's
answer. The request is then `granted`, because its command was executed.

**Tests.** `tests/reproductions/faults/release_turns_unavailable_into_granted.py`, `tests/scheduler/test_run_results.py`.
