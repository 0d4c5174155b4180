# Late agents let a wall clock end the pilots

**Found by.** An independent test of a site of 4,000 nodes.

**Symptom.** The head machines booted 13 h ahead, and the agents reached them only after 45 s. All 30 pilots ended with "the walltime
ended", and feasible requests were refused, because a running command's end lay in the past.

**Cause.** Without a witness, a new leader took the downtime from its wall clock, for good.

**Fix.** That downtime now counts as 0, and open requests are still refused. Reservations and maintenance windows are dates, so they move
by the wall clock's downtime. Otherwise an overnight power cut would postpone each by a night. The heartbeat has the sum of such downtimes, and the ledger the
part that it has applied, so a leader that fails between the two loses nothing.

It costs a pilot's walltime that is longer by the outage. A wall clock that is ahead still moves the dates too far, as it did before.

**Not built.** Late agents do not move cluster time forward again: a jump within a term would shorten all that was granted meanwhile. If a second leader is elected
with their older witness before it has followed the first, it does recover the downtime, and the dates are then early by it.

**Tests.** `no_witness_and_wall_clock_ahead` and `test_uncounted_downtime_moves_the_calendar_once_even_if_a_leader_commits_only_its_heartbeat` in
`tests/scheduler/test_cluster_time.py`. The simulator's planted bug of ignored witnesses no longer moves time forward, so one that trusts the wall clock replaces it.
