# Expensive calls exceed their share of the leader

**Found by.** An independent test of the limits.

**Symptom.** Six connections of one user sent jobs with 600,000 labels, or scripts with 1.6 million ignored options. Another user's reserved requests
with a deadline of 5 s were `unavailable`, or took 1 to 4.6 s instead of 0.04 s.

**Cause.** The delay after a call was at most 0.25 s, so that a garbage collection would not stall the others. So calls that computed for longer ran
almost back to back, and a request waited for one at each of its turns of the event loop.

**Fix.** That bound still holds for other users. The caller's own next call waits for the whole delay. The same requests then took at most 0.6 s.

**Cost.** After a call of more than 62 ms, its user's next queued call waits three times that long. Several users' shares of such calls still add up.

**Test.** `test_user_waits_for_the_whole_cost_of_calls_above_the_maximum_delay` in `tests/api/test_admission.py`.
