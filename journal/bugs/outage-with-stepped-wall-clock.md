# An outage of all schedulers with a stepped wall clock refused feasible requests

- **Found by** the promise check, which then excused it. Without the excuse, the record of seed 3384103134 has one such refusal.
- **How it showed.** Open requests were refused with "no two clocks agree", granted ranks were `not_started`, and undelivered loans ended.
- **Cause.** Agents carried only a lower bound of cluster time through the outage. A start is safe only under an upper bound, and the wall
  clock was the only source of one.
- **Fix.** Once an agent has reported, the leader repeats its announcement with a reading of that agent's clock. That pair is an upper bound,
  which the agent carries forward and states in its hello. The replica dates it from the accept of the connection, so a delayed hello only
  widens it. If the wall clock disagrees with the lower bound, and the upper bound is within 1.1 s of it, the upper bound replaces the wall
  clock. The `clock_id` then stays, and with it requests, undelivered Grants and loans.
- **Rejected.** A client that restates its deadline helps neither plain HTTP clients, Grants nor loans.
- **Cost.** One more announcement and report for each agent and term, at most 10 a step. Two appended message fields, which 0.4.0 ignores.
  Agents of 0.4.0 state no upper bound. Cluster time moves ahead by the bound's error: one report's delay, one handshake and the drift allowance.
- **What remains.** If no agent outlives the outage, every monotonic clock may have restarted. An outage of 10 s with a wall clock that is 1 h
  ahead then leaves the same evidence as an outage of 1 h, so no rule can both grant the first and refuse the second. The request is refused, and the
  reason says that the deadline may have passed. The same happens if all schedulers die between a term's first announcement and its first
  repetition, or if no agent's bounds are within 1.1 s.
- **Test.** `tests/cluster/test_wall_clock.py`, which asserted the refusal and now requires the grant, and whose expected failure is the remainder;
  `test_witnesses_bound_the_downtime` in `tests/scheduler/test_cluster_time.py`.
