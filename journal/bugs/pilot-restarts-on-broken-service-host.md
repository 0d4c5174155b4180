# A pilot restarts on a broken service host for ever

**Found by.** An independent test of tasks.

**Symptom.** With one host's disk full, a new pilot never ran, although the other host was sound.

**Cause.** A host on which every process exits is always among the least loaded.

**Fix.** For 10 minutes, a pilot prefers other hosts to one on which its process exited before its first renewal.

**Cost.** A new leader tries the host once more.

**Tests.** `tests/reproductions/tasks/pilot_restarts_on_broken_service_host.py`.
