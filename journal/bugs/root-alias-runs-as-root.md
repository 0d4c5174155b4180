# A second name of user id 0 ran commands as root

**Found by.** A reading of the code.

**Symptom.** With `admin_user = "nobody"`, an administrator's token for an account such as `toor` ran `id -u` as 0 (SEC-1).

**Cause.** `create_token` compares only the name with `root`, and a root agent accepted any account.

**Fix.** Agents, service hosts and the Slurm bridge refuse user id 0 under any name but `root`. The token is still created,
because the scheduler's host need not have the nodes' accounts.

**Cost.** They refuse it whatever `admin_user` is, so a site that wants commands as root must name `root`.

**Tests.** `tests/agent/test_account.py`, `test_transfer_of_a_root_alias_is_refused` in `tests/slurm/test_commands.py`, and
`tests/reproductions/access/root_alias_runs_as_root.py`.
