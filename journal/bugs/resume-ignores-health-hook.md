# `node resume` gave a pilot a node whose health hook failed

- **Found by** an independent test of access and administration. Tasks failed on the resumed node.
- **Cause.** A resumption cleared the drain, and only the agent's next report restored that of the hook.
- **Fix.** A resumption, and the expiry of a fault report, apply the latest report's `health_error` in the same step.
- **Cost.** None.
- **Test.** `tests/reproductions/access/resume_ignores_failing_health_hook.py`.
