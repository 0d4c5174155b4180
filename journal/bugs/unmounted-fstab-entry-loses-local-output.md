# A local cluster below an unmounted entry of /etc/fstab discarded output

- **Found by** an independent test of the pilot. It was a regression of [this fix](single-replica-marks-its-mount-point.md).
- **Symptom.** `local up --replicas 1` succeeded, but each task's output was incomplete after 4 KiB.
- **Cause.** The scheduler took the new directories for empty mount points, and did not mark them.
- **Fix.** `local up` and `slurm exec` create `.schedulers/` in each shared directory that they create. The scheduler's warning names the entry.
- **Cost.** In a state directory of an earlier release, a directory that is still empty needs `.schedulers/` by hand, as the warning says.
- **Tests.** `tests/reproductions/operations/unmounted_fstab_entry_loses_local_output.py`, `tests/scheduler/test_directory_markers.py`.
