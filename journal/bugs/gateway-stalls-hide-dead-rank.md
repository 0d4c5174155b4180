# A gateway's stalls hide a dead rank

**Found by.** A review, and then an independent test of the leader.

**Symptom.** While one gateway was stopped for 2.4 s of every 8, a coupled job with a dead node never failed.

**Cause.** Each stall restarted the silence of every node in the cluster.

**Fix.** A stall only adds its own duration to the timeout, and only for that gateway's agents. That costs a pass over those agents every
0.1 s while it lasts. Restarting their silence alone would still have hidden a node that is cut off and stays connected.

**Test.** `test_silence_of_a_gateway_is_not_that_of_its_ranks` in `tests/scheduler/test_peers.py`. Its stall of 2 s excused 14 s of silence, and now one of 3 s does.
