# The gate's reader crashes on a cut record

**Found by.** A reading of the project's checks.

**Symptom.** `make demo` could fail with a decoding error.

**Cause.** SIGKILL can end a probe's append at a page boundary, and the next record continues that line.

**Fix.** The reader drops the cut part, whose process wrote nothing more. A cut record of a violation still fails the
check.

**Tests.** `tests/verify/test_cut_records.py`.
