# A request for one node during a short network outage killed every task

- **Found by** an independent test of the core: 24 of 24 tasks died after an outage of 9 s.
- **Cause.** The limit of 2N + 8 counted only the nodes that a handoff still had. Each silent victim was fenced, dropped and
  replaced, and its agent got the revocation when the network returned. A queued job's handoff did the same.
- **Fix.** A handoff counts all nodes that it has emptied, and a request's count outlasts a failover. After N + 8, a victim is
  fenced only once it has answered a probe. A hard limit would have refused a request behind a dead rack of cheap victims.
  The limit is exceeded only for a node that is missing although the earlier victims had answered.
- **Cost.** One more round trip for each substitute after the eighth. An outage still costs up to N + 8 nodes' tasks: 9 of 24 in the script.
- **Tests.** `tests/reproductions/faults/short_outage_and_request_kill_all_tasks.py`, `tests/scheduler/test_victim_limit.py`.
