# A task that exited with 0 failed because of what its result held

**Found by** an independent test of the task queue, with a link to a directory of mode 711 and a file of mode 000.

**Cause.** The sync of the directory used `os.fwalk`, which opens a link's target, and opened each file. Any error replaced the exit code.

**Fix.** The walk follows no link. If the owner cannot open an entry, the copier syncs the whole file system with `syncfs`.

**Cost.** Such a result waits for all dirty data of that file system on its node.

**Tests.** `tasks/exit_zero_recorded_as_failure`.
