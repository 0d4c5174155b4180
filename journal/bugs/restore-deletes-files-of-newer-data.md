# A purge after a restore deleted the files of newer data

- **Found by** an independent test of the operator's tools.
- **Symptom.** After the restore of a backup and the purge of one task, a second restore from a surviving member had a queue that never opened.
- **Cause.** A cleanup deleted every file of an earlier term that its snapshot did not name.
- **Fix.** It deletes only files of its own generation. Deleting the earlier files that the restored snapshot knows would not be safe either, because the newer data shares them.
- **Cost.** A queue's files from before a restore stay until `pilot delete`.
- **Tests.** `tests/reproductions/operations/restore_deletes_files_of_newer_data.py`, `tests/pilot/test_snapshots.py`.
