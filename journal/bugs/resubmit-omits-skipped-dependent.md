# A resubmission does not report a skipped dependent

**Found by.** An independent test of the fixes to tasks.

**Symptom.** `task resubmit --dependents --wait` printed "no task to resubmit" and exited with 0, although a dependent
of a purged failure had never run.

**Cause.** A dependent was reported only if the same call copied another of its dependencies, and a receipt without
copies lacked the field.

**Fix.** Each call reports it that selects the whole queue or one of its dependencies.

**Cost.** Such a call with `--wait` exits with 1 until the dependent is purged too.

**Tests.** `tests/reproductions/tasks/resubmit_omits_skipped_dependent.py`, `tests/pilot/test_resubmissions.py`.
