# An urgent script exceeds its walltime

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** A script of 12 s with `--walltime 5s` ran to its end.

**Cause.** Only Slurm enforces a script's walltime. Its time limits are whole minutes, and it checks them every 30 s.

**Fix.** None; the bug is open. Two designs were rejected without a trial. A timer in the wrapper would kill a job that
was extended with `scontrol`, which the manual allows, and would precede Slurm's `--signal`. Rejecting a walltime that
is no whole minute would break requests that work with release 0.4.0.

**Tried.** `scontrol update EndTime=now+5` in a job of one minute. Slurm accepted it, but sent SIGTERM after 27 s, and
`squeue` still showed a minute as the time left. So only a timer of the wrapper is exact, and it would kill a program that
plans its checkpoint by that value, as `slurm exec` does, or that saves its state at Slurm's SIGTERM.

**Cost.** None.

**Test.** `tests/reproductions/slurm/script_exceeds_walltime.py`.
