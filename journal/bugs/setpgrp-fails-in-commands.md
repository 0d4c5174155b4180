# `setpgrp()` failed in a command

- **Found by:** An independent test of the agent's recent fixes. No release had the bug.
- **Symptom:** On a site, a job or task that called `setpgrp()` got EPERM, and one that opened and closed a terminal died
  of SIGHUP.
- **Cause:** The fix of [the shared session](tasks-share-a-session.md) made each command the leader of a session.
- **Fix:** That fix is undone.
- **Cost:** That bug is open again.
- **Test:** `tests/reproductions/usage/setpgrp_fails_in_commands.py`.
