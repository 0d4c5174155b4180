# A step drops variables that its script has exported

**Found by.** Independent tests of steps and of batch scripts.

**Symptom.** `nodelease exec` dropped an exported `HOME` or `TMPDIR`, and `srun` also `PBS_O_WORKDIR` and `DISPLAY`. The step succeeded without them.

**Cause.** Both used the filter of a submission, which omits what describes a login.

**Fix.** A step from inside a run adds those names. A run's command also gets its node's original `TMPDIR` in a second variable, which tells whether
the script has changed it.

**Test.** `test_step_gets_what_its_script_has_exported_and_otherwise_its_nodes_tmpdir` in `tests/launch/test_step_options.py`.
