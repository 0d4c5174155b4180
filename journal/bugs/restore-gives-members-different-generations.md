# A restore gave a new member another generation, and the store no quorum

- **Found by** an independent test of the operator's tools.
- **Cause.** Each member read only its own record of generations.
- **Fix.** A member reads all records. It joins the latest restore if that has the same source and members and it has not taken part yet. Otherwise it begins the next generation.
- **Open.** A member that is restored after the others have started and stopped begins another generation. Its command and all records equal those of the first step of a repeated restore, which must not reuse the generation, so no rule is right for both. No data is lost, and with `--generation N` the member joins.
- **Failed attempt.** Such a member always joined. Its expected failure passed, but a repeated restore then gave the members generations 1 and 2.
- **Tests.** `tests/reproductions/operations/restore_gives_members_different_generations.py`, `tests/store/test_backup.py`.
