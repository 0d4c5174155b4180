# A command lacks PWD and some of the user's variables

**Found by.** An independent test of everyday use.

**Symptom.** `$(PWD)/build` was `/build`, and `FLUX_SCALE` was unset.

**Cause.** The client omitted `PWD` and every name with a batch system's prefix, and no node set `PWD`.

**Fix.** The node sets `PWD` for tasks, ranks and steps. Only the known job variables of PBS, LSF and Flux are omitted.

**Tests.** `tests/reproductions/usage/environment_lacks_pwd_and_user_variables.py`.
