# A step on all nodes succeeds without a lost one

**Found by.** An independent test of steps.

**Symptom.** After the loss of a node, `run_step(all_nodes=True)` ran on the others, and succeeded.

**Cause.** A lost node had no address, like one that has finished or was released.

**Fix.** The access names the lost nodes, and such a step is refused.

A second test found that `nodelease exec` inside the run still omitted the node, once an extension had sent the addresses again. Later terms no longer give
a lost node the empty address of one that has left, so that step fails when it connects.

**Test.** `test_step_on_all_nodes_fails_after_the_loss_of_one` in `tests/launch/test_lost_steps.py`.
