# Task logs read foreign file

- **Found by:** an independent test of 0.4.0.
- **How it showed:** `task logs` gives a user the content of a file that the user's account cannot read.
- **Cause:** The pilot read any regular file as root.
- **Fix:** A file in a user's directory is read only if that user owns it, which needs no account lookup. The copier now also writes with the owner's ids and without CAP_SYS_RESOURCE, which overrides disk quotas, and takes over no other user's output.
- **Cost:** Output whose files and directory have different owners is refused.
- **Tests:** `tests/reproductions/access/task_logs_read_foreign_file.py`, `tests/agent/test_output_rights.py`.
