# A step ignores its caller's `MASTER_PORT` and GPUs

**Found by.** An independent test of the clients and connectors.

**Symptom.** Steps that a script had given different ports and GPUs shared them, also with `--env`.

**Cause.** The run's variables were applied last, and the client could not tell a changed value from the run's own.

**Fix.** A rank also gets the original values of the three variables. A step's client sends those that differ as
explicit variables, which replace the run's.

**Cost.** Three more variables. A program that passes all of `os.environ` as a step's `environment` now limits the step to
the caller's GPUs. The run's own command still gets the run's values.

**Test.** `tests/reproductions/clients/step_ignores_callers_variables.py`.
