# A killed copier truncates the output, and the task blocks

**Found by.** An independent test of the supervisor.

**Symptom.** With the node's disk full, a kill of the copier left 1 MB of 79 MB saved, and the task blocked in a write.

**Cause.** A segment that moves to memory leaves its beginning on disk, and the copier deleted the complete one first. Its successor resumed at the
incomplete one. A reading found the same result without a full disk: if the copier deleted a segment before the supervisor had created the next, its
successor waited for segment 0.

**Fix.** The file on disk is deleted first, and a segment only once the next one exists.

**Test.** `test_copier_that_dies_after_the_deletion_of_a_segment_loses_no_output` in `tests/agent/test_output.py` has both cases.
