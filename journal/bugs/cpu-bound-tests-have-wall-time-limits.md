# CPU-bound tests had limits on their wall time

**Found by.** CI on a starved machine; see [slow-tests-starve-each-other.md](slow-tests-starve-each-other.md).

**Symptom.** `test_cluster_time_holds_after_any_five_events` exceeded the general timeout of 300 s.

**Cause.** It needed 83 s of CPU time, so a slowdown of 3.6 failed it. The next longest of the slow tests on virtual
time need 22, 19 and 17 s. Four property tests also had Hypothesis's default deadline of 0.2 s for each example.

**Fix.** The search has a timeout of 1,200 s, and does not store the states of its last level, which it never expands.
It checks the same transitions. The property tests use `tests/hypothesis_settings.py`, with the same numbers of examples.

**Tests.** Those tests themselves. None of them is about a duration.
