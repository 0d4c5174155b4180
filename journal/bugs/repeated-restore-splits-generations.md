# Each repeat of a failed restore gives the members two generations

**Found by.** An independent test of the operator's tools.

**Symptom.** After `store restore` had failed on the first member, complete repeats gave the generations [1, 2, 2] and
[2, 3, 3], and the store did not start.

**Cause.** The first member joined the abandoned restore, which lacked it, and the second began the next one. The
sequence of restores alone cannot tell a repeat from a later restore in another order, which needs a new generation.

**Fix.** A restored member records its first start in `output_directory`, and does not start if it cannot. Until one has
started, every member may restore the same source as the same generation again. Afterwards a missing member joins only
while another one runs.

**Cost.** A member's first start after a restore needs `output_directory`, unless the store has one member or the
restore had `--generation`.

**Tests.** `tests/reproductions/operations/repeated_restore_splits_generations.py`, `tests/store/test_backup.py`.
