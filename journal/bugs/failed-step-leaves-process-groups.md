# A failed step left its program running on another node

**Found by.** An independent test of the core.

**Symptom.** A step lost one node and returned 255. On the other node, the program that its script had started through
`timeout` ran on until the end of the run.

**Cause.** The step server killed only the process group of each rank.

**Fix.** SIGKILL also goes to the groups of the rank's descendants. A daemon that has left both the group and its parent stays
until the run ends, as after a step that succeeds.

**Cost.** None.

**Test.** `test_failed_step_kills_the_other_process_groups_of_its_ranks` in `tests/launch/test_steps.py`.
