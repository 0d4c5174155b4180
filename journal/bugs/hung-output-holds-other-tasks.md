# After an agent's restart, one hung output kept the node's dead tasks `running`

**Found by.** An independent test of tasks.

**Symptom.** Three tasks without a process or output were still `running` 90 s after the restart.

**Cause.** The new agent answers "draining" while an outcome is unsaved, and the pilot resolved a former agent's
attempts only at "ended".

**Fix.** A new agent has proven its predecessor's processes dead. The pilot therefore ends every attempt as lost that
the answer does not list as unsaved.

**Tests.** `tests/reproductions/tasks/hung_output_holds_other_tasks.py`, and `tests/pilot/test_unsaved_outcomes.py`,
which adds a restart of the pilot.
