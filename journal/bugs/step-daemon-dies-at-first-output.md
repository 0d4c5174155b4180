# A daemon that a step has started dies of SIGPIPE when it next writes to its standard output

**Found by.** An independent test of the node.

**Symptom.** It dies at its first line after the step's end, and neither the step nor the run says so.

**Cause.** The step server closes its end of the rank's pipes when the step ends (launch/step_processes.py).

**Open.** No fix has been tried. `tests/reproductions/plain_use/step_daemon_dies_at_first_output.py` has the steps, and is expected to fail.
