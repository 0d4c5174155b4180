# `make test-slurm` fails with a Python that only root can run

**Found by.** A run of the suites outside CI.

**Symptom.** `test_urgent_script_runs_as_the_requesting_user` got `refused`, because `nobody` could not run the bridge's
Python, which was in root's home. Three tests of an unprivileged bridge were skipped for the same reason.

**Cause.** Since [the wrapper](slurm-script-runs-twice-after-controller-crash.md), a script's user must be able to run
the bridge's Python, as docs/slurm.md says. The suite's installation did not meet that requirement.

**Fix.** The suite installs into a directory that every account can enter, as `make test-reproductions` does. No
assertion changed, and the three tests now run.

**Cost.** One installation for each run of the suite, which now needs Debian's `python3-venv`.

**Tests.** `tests/slurm/check_transfers.py`. `tests/slurm/test_scripts.py` now covers the refusal.
