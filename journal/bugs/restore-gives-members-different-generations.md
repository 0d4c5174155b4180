# A restore gave a new member another generation, and the store no quorum

- **Found by** an independent test of the operator's tools.
- **Cause.** Each member read only its own record of generations.
- **Fix.** A member reads all records. It joins the latest restore if that has the same source and members and it has not taken part yet. Otherwise it begins the next generation.
- **Tests.** `tests/reproductions/operations/restore_gives_members_different_generations.py`, `tests/store/test_backup.py`.
