# A leader that no client could reach kept the lead

**Found by.** An independent test of the core.

**Symptom.** With the packets to the leader's `http_address` dropped, every urgent request was `unavailable`, although both
followers answered.

**Cause.** A follower relays a call to that same address, and a leader resigned only for lack of agents.

**Fix.** For 10 s after a call for a relay, the follower tries to connect to the address, and reports each failure in the store.
The leader resigns after three new reports if it has had no call meanwhile.

**Cost.** A new key in the store, `unreachable_leader`, which an idle leader reads once a second. A leader that some client
still calls every few seconds, such as one on its own machine, keeps the lead: that rule keeps an overload from deposing it.

**Tests.** `tests/reproductions/faults/leader_without_clients_keeps_lead.py`, `tests/simulation/test_leadership.py`.
