# A late reclaim shortens the notice (open)

**Found by.** A reading of the code.

**Symptom.** A `Revoke` that a partition delays gives the tasks less than their notice, and no signal if its kill time has passed.

**Cause.** Its signal and kill times are absolute.

**Fix.** None was tried. A notice that counted from the arrival would move the kill past the deadline of the request that needs
the node, so it would trade a notice for a refusal. Only reclaims without a deadline could have it, and a `Revoke` does not say
which those are.

**Test.** `test_delay_of_a_revoke_shortens_the_notice_and_not_the_handoff` in `tests/agent/test_kill_times.py` asserts this [limit](../inherent-limits.md).
