# A release hides the failure of a script

**Found by.** An independent test of the bridge.

**Symptom.** A script had exited with 1. A release before the bridge's next listing made its request `cancelled`.

**Cause.** The scheduler replaced every outcome that followed a release.

**Fix.** The bridge reports whether Slurm's state shows an end that no cancellation caused. The report has a new field, so the schedulers are upgraded
first.

**Test.** `test_release_does_not_hide_an_earlier_end_of_the_job` in `tests/scheduler/test_pool.py`, and
`test_report_says_whether_a_released_script_had_already_failed` in `tests/slurm/test_bridge.py`.
