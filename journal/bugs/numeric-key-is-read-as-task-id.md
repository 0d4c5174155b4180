# `--after` misread keys, and a failed wait named none

**Found by** an independent test of plain use. `--after 0002` waited for task 2, the key of `--key` was rejected, and `task submit --wait` could exit with 4 and no key.

**Cause.** The command line read any digits as ids, the pilot knew only the keys of entries in `after`, and a generated key stayed inside the SDK.

**Fix.** A number with a leading zero is a key. For another number the command line asks the pilot, and refuses it if it is the key of other tasks. `after` accepts the key of a submission with consecutive ids. The command line generates the key itself, and names it if the wait fails.

**Cost.** One more call for a numeric `--after`, and zero-padded ids are no longer ids there.

**Tests.** `usage/numeric_key_is_read_as_task_id`, `tests/cli/test_task_keys.py` and `tests/pilot/test_resubmissions.py`.
