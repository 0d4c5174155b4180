# A walltime's warning truncates the command's input

**Found by.** An independent test of the core.

**Symptom.** A job ran `exec program < <(gzip -dc rows.gz)` with `--signal USR1`. The program handled the signal, but `gzip` died
of it, and the job succeeded with about 545 of 1,000 rows.

**Cause.** The signal spared the readers of a handler's pipe, but not the writers. Only after a warning does the exit code count.

**Fix.** A warning also spares the processes without a handler that write a handler's standard input, a named pipe that it reads
or a pipe that its arguments name, and so on up the pipeline.

**Rejected.** Sparing the writers of every pipe that a handler reads. A shell runs its trap only after its command has ended, so
a script with `$(command)`, or one below `mpirun`, would get no warning in time. A program that starts a helper on another
descriptor must check the helper's exit status.

**Cost.** More reads of /proc for each warning. A writer that blocks the signal at that instant, as a shell does during a fork,
still counts as a handler and gets it.

**Tests.** `tests/reproductions/scheduler/walltime_warning_truncates_input.py`, `tests/agent/test_notice.py`.
