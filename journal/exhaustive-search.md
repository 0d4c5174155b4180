# Searching epochs, leases and cluster time exhaustively

## The problem

About 9 of the 33 fixes of 0.3.1 concerned time across failovers. The fault simulator found some of them in 1 to 3 seeds of
10,000, because they need three or four rare events in one order. Nothing said which orders had been tried.

## Options

| Option | For | Against | Outcome |
| --- | --- | --- | --- |
| A Spin model | Millions of states a second | It checks a copy of the design. The faults of 0.3.1 were in details of the code, such as which estimate a follower discards, and a model would have had to copy them to find them | Not built |
| Explicit states of the real `Scheduler` | One search for everything | Its timers are closures, and its sequence numbers and events make almost every path a new state | Not built |
| Every placement of k faults in the fault simulator | It has every component and 25 checks | A seed costs about 0.5 s, so a minute buys about a hundred executions | Not built |
| Three small searches over the real classes | Each is small enough to finish, and a change of the code changes what is checked | The parts are joined by an assumption: the handoff search uses the errors of cluster time that the time search allows | Chosen |

`Fence` and `ClusterClock` pickle, so their states are copied and compared as bytes. The key is pickled without a memo, so
that it does not depend on which objects are shared. The `Scheduler` is run again from the start for each placement of faults.

| Search | Size | CPU on a loaded machine |
| --- | --- | --- |
| Fence: epochs, leases, loans | 670, 8,381 and 8,225 states, to the fixed point | 1, 6 and 7 s |
| Cluster time, 5 events | 129,717 states | 18 to 26 s |
| Reclaim, 1 and 2 faults | 81 and about 3,450 executions | 0.3 and 7 s |
| Loan, 1 and 2 faults | 155 and about 12,800 executions | 1 s, and about a minute |

The fence search has no model of the scheduler. Any message may arrive at any time, which is both smaller and stronger than
tracking what a leader could have sent.

## What it found

**A witness verified a clock that it had never seen.** Five events: replica a reboots, its wall clock steps 3 s ahead, it
wins an unverified election and starts a new `clock_id`, an outage follows, and b wins. The replica b had kept its old estimate as a
witness. That agreed with b's right wall clock, so b kept the `clock_id` and set its time back by a's error. Requests that a had
accepted then had later deadlines, by up to the duration of the outage. 100,800 seeds of the fault simulator had passed with this. Now
a witness from before the present `clock_id` is only a lower bound. The price is that open requests are refused if a second
failover follows an unverified one before the follower has read two heartbeats.

**A limit of 0.4.0.** With wall clocks 1 s apart, an election moves cluster time 1 s ahead, which is within its tolerance. A
replica that has missed that whole term takes the second back, and the margin for that is 0.5 s. A margin of 1.1 s would take
0.6 s more from every request that crosses a failover, for a case that needs a skew between 0.5 and 1.1 s, a replica that is cut off
for a whole term, and a Grant in the last 0.6 s of a deadline. The check allowed it until [the fix](bugs/command-starts-after-deadline.md).

## Wrong guesses

- The first counterexample of the lease search was the model's: an `Attach` that arrives before its Grant is applied later, and then
  rejects the older incarnation's renewal.
- The first reclaim scenario passed in 13 executions while its request was always refused, because the model ran no step after the
  call. Each test now asserts which situations the search has reached.
- A planted bug that ignores `clock_id` for loans was not found, because the model took the return time from the allocation after the
  failover, which had the same error. It now takes it from the offer.
