# Abandoned retries fill the leader's memory

**Found by.** An independent test of the leader.

**Symptom.** 400 closed calls, each with 128 retries of one pending request, held 560 MiB for an hour.

**Cause.** A retry bypassed both queues and their limits, and no long poll of the scheduler ended when its client disconnected.

**Fix.** The replica registers every call. Each long poll ends within 0.2 s of its disconnection, a user has at most 16,384 open calls with
128 MiB of bodies, and retries are [charged to their user](large-environments-stop-every-leader.md). A new request whose client has left still enters.

Cancelling the whole call would have been shorter, but a drain of many nodes or a write to the store must run to its end.

**Test.** `test_open_calls_are_bounded_and_a_disconnection_ends_a_long_poll` in `tests/api/test_admission.py`.
