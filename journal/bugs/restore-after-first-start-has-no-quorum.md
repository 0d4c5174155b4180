# A restore had no quorum if one member started early

- **Found by** an independent test of the operator's tools.
- **Symptom.** The other members' restores were refused, and the advice to start them empty left one vote of three.
- **Cause.** The first member's start marked the generation as used, although no epoch is issued without a quorum.
- **Fix.** The start that completes a majority marks it. Earlier ones create a symbolic link, which is atomic on NFS too.
- **Rejected.** Marking it after the start gate: one restored member passes that beside two empty ones.
- **Tests.** `tests/store/test_backup.py`.
