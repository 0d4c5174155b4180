# A restore revived a token that was revoked just before it

- **Found by** an independent test of the operator's tools.
- **Symptom.** A token was valid again if the schedulers stopped within 2 s of its revocation.
- **Cause.** The record in `output_directory` was written after the answer.
- **Fix.** It is written before the answer. A replica that cannot write it in 3 s answers with status 503, and the client tries another.
- **Cost.** While no replica can write to `output_directory`, `token revoke` reports a failure. The token is revoked nevertheless, and the message says so.
- **Tests.** `tests/reproductions/operations/restore_revives_recently_revoked_token.py`, `tests/scheduler/test_token_revocations.py`.
