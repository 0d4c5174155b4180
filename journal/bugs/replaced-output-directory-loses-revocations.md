# A replaced output directory lost the revocations

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a replacement of `output_directory`, a restore revived a revoked token.
- **Cause.** A scheduler remembered which records it had written, and never checked them again.
- **Fix.** That cache is removed.
- **Cost.** Each scheduler looks up one file for each revoked token every 2 s.
- **Tests.** `tests/reproductions/operations/replaced_output_directory_loses_revocations.py`, `tests/scheduler/test_token_revocations.py`.
