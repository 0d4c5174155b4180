# The program check ran a user's code on other owners' nodes

**Found by** an independent test of the leader. A dry run for a program that was linked with `-Wl,--audit,LIBRARY` started the user's processes on a job's
nodes. They ran outside any containment, and outlived the clean proof.

**Cause.** The check ran `ld.so --list`, on the wrong assumption that it runs no code of the file. From release 2.32, glibc runs the libraries of `DT_AUDIT`.

**Fix.** The lookup starts no process. It [reads the ELF files](../probe-before-kill.md) and `ld.so.cache`. The leader sends the loader's variables in a new field,
so an older agent no longer runs the loader either. The other checks run nothing of a user's: a container's image is only opened, and the bridge's check of a
script's files is a fixed shell script of built-in commands, with the bridge's `PATH`.

**Cost.** Libraries are not checked while only one of the leader and the agent is upgraded. Nor are they for a set-id program, with an audit or filter library,
or if the search reaches `$LIB`, `$PLATFORM` or a variant for certain CPUs.

**Test.** `tests/agent/test_program_lookup.py::test_audit_library_of_a_program_does_not_run`, and `test_search_agrees_with_the_loader` there.
