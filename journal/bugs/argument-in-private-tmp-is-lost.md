# A task succeeded and lost the file that its argument named

**Found by.** An independent test of the supervisor.

**Symptom.** On a site whose machine had `/tmp/work`, `install -D input /tmp/work/result` succeeded and its file was deleted with
the grant. A tolerant script succeeded without its input there.

**Cause.** Only the working, result and payload directory were compared with the private ones.

**Fix.** An argument, or the value of `--option=` or `name=`, is refused if it is a path in an entry that the machine's private
directory has. The start fails with 127. An urgent request's program check carries the arguments that contain a slash, so it is
rejected before any kill.

**Cost.** One `statx` for each argument that is in a private directory, and one field of the query. Any user who creates
`/tmp/work` on a node makes commands that name it fail there; `$TMPDIR` avoids that.

**What failed.** Following each argument's links was rejected: it would send a lookup to the shared file system for every word of
every task.

**Tests.** `test_argument_is_refused_if_the_machine_has_its_entry` and
`test_site_refuses_private_directories_through_each_interface` in `tests/agent/test_private_directories.py`.
