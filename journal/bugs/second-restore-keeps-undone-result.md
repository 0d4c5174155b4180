# The restore of a newer backup kept the result of an undone attempt

- **Found by** an independent test of the operator's tools.
- **Symptom.** A task succeeded again after the restore of an older backup. After the restore of a newer one, `DIR/ID` was still that attempt's result, although the queue recorded the first attempt.
- **Cause.** The pilot took any existing `DIR/ID` for the recorded success.
- **Fix.** After a restore, an attempt's directory gets its generation in the extended attribute `user.nodelease.generation`. If a displaced result has the recorded attempt's generation and `DIR/ID` does not, the pilot moves `DIR/ID` aside and that result back. An exchange by the names' epochs alone was rejected: a further restore of the same backup would reverse it.
- **Cost.** One more `setxattr` for each attempt on a site that has been restored.
- **Test.** `tests/reproductions/operations/second_restore_keeps_undone_result.py`.
