# An immediate refusal counted a silent node

- **Found by** an independent test of usage: with one of 2 agents paused, two refusals stated 2 and 1 nodes.
- **Cause.** A refusal on arrival probed no node, and heartbeats are 4 s apart.
- **Fix.** It first probes the nodes that it would count and that have not reported in the last second. Those that do not answer
  within `substitution_timeout_s` are left out, and the reason says how many. They are not quarantined.
- **Cost.** A true count and a refusal at once conflict while a node is silent: the refusal then takes `substitution_timeout_s`.
  Otherwise it takes one more round trip. The oracle's `late_refusal` allows that timeout only beside a silent node, and enforces it.
  A separate review found that it also allowed it beside a drained or firmly held silent node, which no refusal counts. With a planted
  probe of those, seed 219 now fails, and passed before. Seeds 1000 to 1999 pass without that bug.
  Nothing is probed if the deadline is nearer than the timeout, or if over 5,000 nodes would be, so the count can then still be too high.
- **Tests.** `tests/reproductions/usage/answers_overstate_counts.py`, `tests/scheduler/test_refusal_counts.py`.
