# A request preempts jobs although its minimum is free

**Found by.** An independent review of the planner's oracle, in 1 of 855 seeds. It has not been shown on real processes.

**Symptom.** A request for 8 nodes with `min_nodes=4` had four clean nodes, and preempted two jobs 1.4 s later.

**Cause.** Not traced.

**Fix.** Open, and none was tried.

**Test.** Seed 2000010014 in `tests/planner/test_random_traffic.py`, an expected failure.
