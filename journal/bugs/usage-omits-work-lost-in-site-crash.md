# Work that a crash of the site destroyed was not counted

**Found by** an independent test of the operator's tools. An attempt of 20 s had a duration of 0.

**Cause.** A pilot's new process adopted each attempt as if it had just started, and only a surviving agent corrected that.

**Fix.** Such a lost attempt counts from its logged start. The allocation states the period without a leader before this term, which is subtracted, so that the site's downtime is no lost work.

**Cost.** One appended field of `Allocation`. Nobody records when the attempt died, so the figure is an estimate. It includes the downtime if the leader stayed up, or if it changed again before the pilot started.

**Tests.** `tests/reproductions/operations/usage_omits_work_lost_in_site_crash.py`, `tests/pilot/test_attempt_count.py`.
