# A single replica marks its own empty mount point

**Found by.** An independent test of the core. It was a lead from reading the code.

**Symptom.** A replica that was restarted without the archive's mount marked the empty mount point, which allows archiving
to the local disk.

**Cause.** One marker is a majority of one, and only the replica's memory knew the verified directory.

**Fix.** A single replica keeps each directory's mount point in the store, and does not mark the directory while that
mount is absent. The very first start of this release has no such record, so a directory without data also stays unmarked
while a mount that `/etc/fstab` lists for it is absent. Another kind of mount is still unknown then. A record without the mount point was rejected:
it would also refuse a new, empty file system.

**Cost.** Two keys in the store. With an obsolete line in `/etc/fstab`, the operator creates `.schedulers/`, as the log says.

**Tests.** `test_single_replica_that_restarts_without_the_mount_does_not_mark_it`,
`test_single_replica_waits_for_a_mount_that_fstab_lists`.
