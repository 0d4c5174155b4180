# A pilot restarted forever on the service host that lacked the archive

- **Found by** a review of the restarts of a pilot that had lost an archived file.
- **Symptom.** Every call was `unavailable`, although another service host had the mount.
- **Cause.** A pilot avoided a host only if its process had exited before its first renewal, which precedes the recovery of the queue.
- **Fix.** It avoids a host on which its process has exited before it reported task counts.
- **Cost.** A process that is killed during its recovery also moves the pilot to another host.
- **Tests.** `tests/reproductions/operations/pilot_restarts_on_host_without_archive.py`.
