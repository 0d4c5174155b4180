# `store status` exited with 0 although a member was unreachable

- **Found by** a test of the operator's tools.
- **Cause.** The exit code considered only the errors that a responding member reports.
- **Fix.** It is 1 unless every member is a leader or a follower without errors.
- **Test.** `test_status_fails_while_a_member_is_unreachable` in `tests/store/test_backup.py`.
