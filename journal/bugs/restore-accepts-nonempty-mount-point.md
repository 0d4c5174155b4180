# One entry in a mount point made a restore accept it

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a file in the unmounted `output_directory`, a restore repeated a generation and revived a revoked token.
- **Cause.** Any directory with an entry and no markers counted as one of release 0.4.0. The backup's and the restore's checks of `archive_directory` had the same mistake.
- **Fix.** A scheduler that has seen most markers writes the key `marked-site`. For a store with that key, all three checks require the markers. An archive that has every top-level entry of the backup's copy is still accepted, because that is how a lost one is replaced.
- **Cost.** One key, written at each scheduler's start. A backup of release 0.4.0 lacks it, and keeps the weaker check.
- **Tests.** `tests/reproductions/operations/restore_accepts_nonempty_mount_point.py`, `tests/store/test_backup.py`.
