# A resubmission was partial, or reported a success that it had not seen

**Found by** independent tests of the task queue and of plain use. It was refused after it had added 10,000 tasks, left out a dependent, ran one without its purged dependencies, and exited with 0 while a copy still ran or was cancelled. A reused key with other content returned the old receipt.

**Cause.** The client sent each 10,000 ids as a submission of their own. The pilot made one pass in the order of the ids, ignored the state of an existing copy, let a partial copy stand for a whole array, and listed unfinished dependencies one by one.

**Fix.** One call names the selection, and its digest is stored. The pilot follows each task to its latest copy, plans in the order of the original ids, and checks that a copy contains a purged dependency. A dependency can be any range of ids, which `RangeIndex` finds. The receipt names earlier unfinished copies and skipped dependents, and `--wait` includes both.

**Cost.** One call adds at most 1 million entries; more need several ranges of ids. A copy that a user has cancelled is copied again by a later resubmission of its original.

**Tests.** `tasks/refused_resubmission_adds_tasks`, `tasks/resubmit_skips_dependent`, `tasks/dependent_runs_without_purged_parents`, `usage/repeated_resubmit_reports_success` and `tests/pilot/test_resubmissions.py`.
