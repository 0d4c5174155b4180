# The only replica resigns after a gateway's exit

**Found by.** A review, and then an independent test of the leader.

**Symptom.** With both followers down, the exit of one gateway made the leader resign for nobody. It served no call for 3.3 s.

**Cause.** That resignation bypassed `LeadershipDecision`, and the simulator had a copy of the shortcut.

**Fix.** The decision names a successor: a follower with a current report that can lead, ranks among the best and is not held down. Otherwise the
leader stays, and the usual comparison still applies. `resign` now requires a successor, and the simulator calls the same method.

The first version judged only once, and the leader stayed in one of 20 runs of `test_failed_gateway_is_replaced_and_costs_no_task`, probably because
the followers' reports lag just after a cluster's start. It now asks the followers, and judges their answers for 3 s. That test therefore
waits until the followers have their agents, and then for the next term.

**Test.** `test_loss_of_a_gateway_ends_the_term_only_for_a_successor` in `tests/scheduler/test_leadership.py`.
