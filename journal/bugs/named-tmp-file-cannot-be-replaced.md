# A named file in /tmp cannot be replaced

**Found by.** An independent test of plain command-line use.

**Symptom.** `sed -i` and `gzip` failed with "Device or resource busy".

**Cause.** The file was a mount point.

**Fix.** It works on a local cluster. On a site the command still fails and the file stays, and the error output now
names the cause and the remedy. See [script-output-under-tmp-is-lost.md](script-output-under-tmp-is-lost.md) for the
mechanism and its cost.

**Tests.** `tests/reproductions/usage/named_tmp_file_cannot_be_replaced.py`. In
`tests/agent/test_private_directories.py`: `test_failed_replacement_of_a_mounted_file_names_the_cause`.
