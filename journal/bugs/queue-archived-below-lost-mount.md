# A queue was archived below a lost mount

- **Found by** an independent test of tasks. After a purge and a failover, the pilot could not read its 100 tasks.
- **Cause:** any writable directory counted as the archive.
- **Fix and cost:** see [unmounted-archive-loses-queued-tasks.md](unmounted-archive-loses-queued-tasks.md).
- **Tests:** `tasks/queue_archived_below_lost_mount.py`.
