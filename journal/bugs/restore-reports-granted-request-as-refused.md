# After a restore, a request that had run was `refused`

- **Found by** an independent test of the operator's tools.
- **Symptom.** The request was pending in the backup, was granted, and then had the status that says that it never started.
- **Cause.** It got the ordinary refusal for a passed deadline.
- **Fix.** A request of an earlier generation ends as `failed`, with the status `unavailable`, where it would be refused.
- **Cost.** That also holds for such a request that never ran. One whose deadline has not passed can still be granted again.
- **Tests.** `tests/reproductions/operations/restore_reports_granted_request_as_refused.py`.
