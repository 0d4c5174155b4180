# An inaccessible directory in PATH disabled the program check

**Found by** an independent test of the core. A request for a misspelled program killed tasks.

**Cause.** The lookup raised `PermissionError`, so the node sent no answer, and silence rejects nothing.

**Fix.** The lookup skips such a directory, as the start does. A program that is named by a path into one is rejected, as is a working directory below one. There is no cost.

**Test.** `tests/reproductions/scheduler/unreadable_path_disables_program_check.py`, `tests/agent/test_program_lookup.py`.
