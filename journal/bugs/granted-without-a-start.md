# A request was `granted`, and its ranks never started

- **Found by** the promise check and the fault harness.
- **Causes.** (1) After an outage of all schedulers with a stepped wall clock, the deadline was unknown, so no Grant was sent:
  [outage-with-stepped-wall-clock.md](outage-with-stepped-wall-clock.md). (2) The answer was `granted` 1 s after the commit whatever the nodes had
  reported, and at once from a new leader. If the leader had failed or lost the nodes, and the deadline passed first, no rank started.
- **Fix of (2).** The answer is `granted` only once a rank has started or lost its node. Until then it is `pending`, and at the deadline
  `unavailable`, with a reason. A new leader waits 1 s for the ranks too. The command line names the nodes without a confirmed start.
- **Cost.** A request all of whose nodes stall after the commit is answered when one of them reports, or at the deadline, instead of after 1 s.
  A lookup of the request still says `granted` for the commit, with the state of each rank.
- **What remains.** If some nodes get their Grant and others get it only after the deadline, the answer is `granted`, and those ranks are
  `not_started`. No protocol can start all ranks or none by a deadline while messages can be lost: the last message to a node may be the lost one.
  Waiting for every rank would make the answer exact, but one node that dies after the commit would then hold back the answer until its rank is lost
  or the deadline passes, and the promise is a grant with a failed rank. That was not built. The answer lists the state of each rank.
- **Not traced.** `start_missed` of agents that stood still under load, the two `containment_lost` of seed 1305836676, and seed 3146914496.
- **Test.** `tests/cluster/test_urgent_answer.py`. Its first test got `granted` before the fix, and its expected failure is the remainder. The promise check
  now also requires the start of each granted rank with a short deadline, unless its node had a fault.
