# The bridge deletes foreign files for an urgent script's user

**Found by.** An independent test of the operator's tools.

**Symptom.** A script moved a directory with another user's files beside itself, and the bridge deleted them as root.

**Cause.** `shutil.rmtree` on a directory whose content its user controls.

**Fix.** The bridge unlinks only the directory's own entries, as for output. A directory that has a subdirectory stays.

**Tests.** `tests/reproductions/slurm/script_cleanup_removes_foreign_files.py`.
