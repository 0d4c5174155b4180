# A late spawn shortened the walltime

- **Found by:** The promise check, seed 2859641723.
- **Symptom:** A rank that was spawned 1.6 s after the commit ran for 5.26 s of 7 s.
- **Cause:** Only a delay of the Grant moved the end time.
- **Fix:** The init reports the time of the start, and the same rule applies to it. The seed depends on the machine's load, and was not run again.
- **Cost:** None known. A delay of up to 1 s still counts.
- **Tests:** `tests/agent/test_fence.py`.
