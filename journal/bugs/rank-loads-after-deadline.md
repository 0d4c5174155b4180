# Ranks recorded their start after the deadline

**Found by.** CI on a starved host: `test_victims_fail_during_the_grace[stop]`, once. Its cluster's logs were not kept.

**Symptom.** Two of 32 ranks of a granted request recorded their start after its deadline of 30 s.

**Causes.** The late start itself was not reproduced. Two defects together can explain it.

1. Both starved runs of the test (150 busy processes on 4 cores; 32 with 200 ms for each sync) had no leader for over
   20 s. A term ended after 3 s without a commit. Each replica, also the former leader, then measured a second of
   silence, of which one read counts at most 0.1 s, and a read took about 2 s. So the handoff met the deadline.
2. A node could spawn a command at the deadline itself, with no time to load it.

**Fix.** A replica that reads its own claim knows that this term has ended, and claims again, unless it has resigned.
Nodes stop starting a command 5% of the deadline, at most 0.5 s, before it. The cutoff moves by as much, so the commit and
the Grants keep their time.

**Cost.** A handoff has up to 0.5 s less. A program that needs longer to load still runs its first instruction late.

**Tests.** `tests/store/test_election.py`, `tests/scheduler/test_deadline_margins.py`. Four exact times in
`test_handoff.py` and `test_hook_time.py` moved with the cutoff and the last start. Their tolerances are unchanged.
