# An administrator's task ran under the account of the pilot's user

- **Found by** an independent test of the operator's tools.
- **Symptom.** That user's tasks read the administrator's inherited environment from `/proc`.
- **Cause.** The task API accepted any `admin` token for a submission.
- **Fix.** Only the pilot's user submits tasks and starts workers, as with steps. A resubmission carries no command or environment, and stays allowed. Dropping only the inherited variables was rejected: the command would still run under another account than its token's.
- **Cost.** SEC-2 let an administrator do this, and conflicts with SEC-1 and SEC-6, which win. A program that submits to another user's pilot needs a token of that user.
- **Tests.** `tests/reproductions/operations/admin_task_runs_as_pilot_user.py`.
