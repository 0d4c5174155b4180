# Tasks were killed for a command that its user could not start

**Found by** an independent test of the leader. Requests were granted, and every rank failed at once: for a working directory with mode 0700, a program with
mode 0744, and a missing symbol version. With `LD_PRELOAD`, no library was checked at all.

**Cause.** `stat` needs no permission on the file itself, and only one of the loader's messages was recognized.

**Fix.** The lookup enters the directory, asks the kernel for the permission to execute, compares symbol versions, and follows `LD_PRELOAD`. There is no cost.
Before glibc 2.33 or Linux 5.8, `faccessat` answers a root agent for root, so any execute bit still passes there. A program with its own loader stays
unchecked, because only that loader knows its search path.

**Test.** `tests/agent/test_program_queries.py::test_user_needs_permission_for_the_directory_and_the_program_themselves`, `tests/agent/test_program_lookup.py::test_search_agrees_with_the_loader`.
