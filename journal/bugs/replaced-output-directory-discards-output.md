# A replaced output directory discards all output

**Found by.** An independent test of the core.

**Symptom.** After `output_directory` was moved away and created again, every log was lost with "is not mounted" until a
scheduler restarted.

**Cause.** The fix for lost mounts let a replica mark a directory with a new inode only if most replicas had marked it,
so each waited for the others.

**Fix.** A replica marks a replacement on the same file system at once. On another file system it writes to
`.schedulers-proposed/`, and marks the directory when most replicas have. Any replica marks a directory in which the
operator has created `.schedulers/`, and its log names that step.

**Cost.** Output is lost, with a notice, for up to 4 s after the replacement. A replaced `archive_directory`, and
another file system under a single replica, need the operator's step.

**Tests.** `tests/reproductions/operations/replaced_output_directory_discards_output.py` and
`tests/scheduler/test_directory_markers.py`.
