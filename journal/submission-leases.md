# A Parsl workflow's apps have a lease

**Problem.** Parsl's own queues die with the workflow, and its users rely on that: the queued apps of an interrupted run
overwrote the results of the next one. A pilot's queue is durable.

**Options.**

| Option | Result |
| --- | --- |
| An `atexit` handler | It misses SIGTERM, SIGHUP and SIGKILL |
| A watchdog process that reads the submissions' keys from a pipe (0.5.0) | It dies with the login session or the machine |
| Also a locked file of keys, which the next run cancels (0.5.0) | A lock is not reliable across hosts, so a run on another host started beside all 20 apps of the test |
| A lease in the pilot | Chosen. It covers every cause of death, and replaces both mechanisms |

The lease's id and duration are a prefix of each submission's key. So the log's format is unchanged, and a pilot of 0.5.0 still
accepts the submissions, where it would refuse a new field. As for an `Allocation`, only time in which the pilot's process runs
counts, and a failover starts the timer again.

A new run cannot tell a dead workflow from a live one, so it waits until each other lease is renewed or has no task left. That
takes about 1 s beside a live workflow, and up to `lease_s` after a kill. An `atexit` handler spares that wait after Ctrl-C.

**Cost.** A workflow that is paused or cut off for `lease_s` loses its unfinished apps, whose futures raise. After a kill the apps
run for up to `lease_s`, where the watchdog cancelled them at once.
