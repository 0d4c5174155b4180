# A remote shell gets another `MASTER_PORT` than its script

**Found by.** An independent attempt to break the fix of a step's variables.

**Symptom.** In a job with `--env MASTER_PORT`, the script and its remote shells disagreed.

**Cause.** That fix took the run's environment, with which a remote shell starts, for variables that the step's caller
had set.

**Fix.** Only the step's own request replaces them.

**Cost.** None.

**Test.** `tests/reproductions/clients/remote_shell_gets_other_master_port.py`.
