# The release of the last running rank cancels the request

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** After two of three ranks had exited, `urgent release --node` of the third made their success or failure `cancelled`.

**Cause.** A release counted as a cancellation if it covered the open ranks, so the result depended on the order of the release and the
exits.

**Fix.** It counts as one only if every rank is then released. The last open rank of an MPI world is now refused like its others.

**Test.** `test_ended_ranks_decide_the_result_after_release_of_the_last_open_one` in `tests/scheduler/test_partial_release.py`.
