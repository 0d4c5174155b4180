# A restore made a revoked token valid again

- **Found by** a reading of the code, and then reproduced on 0.4.0.
- **Cause.** Only the store recorded a revocation.
- **Fix.** Each scheduler copies revoked records to `output_directory` ([now before the answer](restore-revives-recently-revoked-token.md)), and `store restore` writes them into the restored data. They are part of the restore's digest, so members that read different records form no cluster.
- **Cost.** Each scheduler reads the tokens every 2 s. The loss of `output_directory` loses the records.
- **Test.** `tests/reproductions/operations/restore_revives_revoked_token.py`.
