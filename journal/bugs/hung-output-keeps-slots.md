# Finished tasks kept their slots while `output_directory` hung

**Found by.** An independent test of tasks.

**Symptom.** Four tasks without output waited for a free slot on a node that ran no process.

**Cause.** The pilot freed a slot only with the outcome, which waits for the output.

**Fix.** The agent names each attempt that has been unsaved for 0.5 s in a new field of `AttemptsEnded`, and the pilot
frees its slots, memory and GPUs. A pilot of 0.4.0 ignores the field.

**Cost.** A node's disk is finite, so beyond 256 such attempts of one pilot the slots stay taken until some are saved. A
pilot can show more `running` tasks than it has slots.

**Tests.** `tests/reproductions/tasks/hung_output_keeps_slots.py`, `tests/pilot/test_unsaved_outcomes.py`.
