# `NODELEASE_RSH -n` reads its input

**Found by.** An independent test of the clients and connectors.

**Symptom.** A `while read` loop over the host file ran on 1 of 3 nodes, and succeeded.

**Cause.** All options were discarded, so the first step consumed the rest of the file.

**Fix.** With `-n`, the step gets no input.

**Cost.** None.

**Test.** `tests/reproductions/clients/remote_shell_ignores_no_input_option.py`.
