# A step's ranks got the warning twice

**Found by.** An independent test of everyday use.

**Symptom.** The second signal also killed the `gzip` behind each rank, so no checkpoint was written.

**Cause.** `nodelease exec` forwards each signal that does not come from the node, which it recognized by `si_pid` 1. The sender
had become the supervisor, which is outside the PID namespace, so `si_pid` is 0.

**Fix.** It recognizes a `kill` from outside the namespace. A terminal's signal has `si_pid` 0 too, and another `si_code`.

**Cost.** The kernel does not tell the supervisor from any other process outside the grant. A `kill` of the client from a login on
the node is therefore not forwarded, except that SIGKILL still ends the step.

**Tests.** `test_warned_run_succeeds_only_if_its_main_processes_were_the_recipients` in `tests/cluster/test_warnings.py` counts
the signals.
