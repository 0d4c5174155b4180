# The program check lists directories of any size

**Found by.** An independent test of the program check.

**Symptom.** One user sent 300 dry runs whose `LD_LIBRARY_PATH` named a directory of 50,000 files in 100 spellings. Another user's request then
took 3.5 s instead of 0.13 s.

**Cause.** Before it reports a missing library, the search lists each directory, and that counted as one step.

**Fix.** A search lists at most 100,000 names. Beyond that its result is uncertain, and the command passes.

**Test.** `test_search_lists_a_bounded_number_of_names` in `tests/agent/test_program_lookup.py`.
