# An agent saved output in another site's directory

- **Found by** an independent test of the operator's tools.
- **Symptom.** A task succeeded with no report of a loss, and its log was unreadable. `doctor` found no error.
- **Cause.** Daemons checked only that `.site-id` exists.
- **Fix.** `site mark-directories` also writes the id into `site.toml`. Every daemon, `doctor`, a backup and a restore compare it wherever
  they require the mount, which costs a read of that file. A machine whose `site.toml` lacks the id compares nothing, and `doctor` warns.
  [site-id-and-generations.md](../site-id-and-generations.md) has the options.
- **Rejected.** An id from `site init`: directories that were marked before it would be refused. The id of the certificate authority: it
  changes in a rotation.
- **Tests.** `tests/scheduler/test_directory_markers.py`.
