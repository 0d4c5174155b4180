# Kills and losses that served nobody

| Case | Options | Chosen |
| --- | --- | --- |
| Loans fill `max_nodes` while a request has the pilot's nodes | Lending less idles nodes for the whole request. Exceeding the maximum breaks a user's limit. Keeping the returned node idles it until the loan ends | The preference moves to a loaned node of the same pool. The queue gets the returned node, and the pilot the loaned one after its loan. With no such node, see [below](#loans-reservations-and-preempted-jobs) |
| A loan fills `max_nodes` while a node is emptied for that pilot | | Emptying nodes are counted before the loans |
| `--start-after` signals tasks before the idle nodes are asked | Holding those nodes from the first signal idles them for a whole notice | They are asked without being held. Victims wait for the answers, and for a silent node `substitution_timeout_s` |
| A starved storm emptied 9 nodes for nobody | Its logs were gone. On virtual time, a victim whose machine stalls for 0.6 s at its revocation gets a substitute, and that run's slowest kill took 0.85 s | The tests of 50 and 75 ms date from before a request asked its nodes. A node that has answered and is fenced now fails only the test after the stall timeout. One that dies just then costs up to 1 s. That this was the storm's cause is inferred |

## The oracle

Of 4,000 fresh seeds, two failed.

- A request of higher priority was booked on two nodes that were known to empty late, and was refused while a lower priority got clean ones.
  Substitutes for such nodes were booked only for a later start.
- The oracle took the silent node of a cancelled run for a held one, and so demanded a refusal without a probe. It was corrected.

Its exemption from `early_kill` for a job that arrived after the kill had no time limit. That job now has the same bound as any recipient, from its arrival.

## Growth on nodes that are soon needed

| Seed | Cause | Rule |
| --- | --- | --- |
| 820001518 | A pilot grew on a node that became free while a request's victim was emptying. Both then emptied slowly, and the request was refused | For each node of a due request that is not clean, one new offer in its pools waits. The request takes that node if its own proves slow |
| 820001431 | The idle nodes of a starting job counted as spare beside the head | Claimed nodes are not spare |
| 1000000960 | Spare nodes were counted by pool. Two emptying nodes did not count for their pilot, and a third was emptied in a pool that had a spare | An emptying node counts if any pool has a spare, and the sum over the pools limits every offer |

Two attempts failed.

- A request took any idle node in place of an emptying one. That emptied a node for nobody in 4 of 600 seeds with maintenance windows,
  as it had [before](plan-stability.md). The postponed offer still counts for its pilot, so no other victim is named for it.
- A pilot that ends when the head is due needed no spare node. It then grew on nodes for which a job waits, which must be loans.

The shift of `leader_shift.py` at 10,000 nodes, with three fixed seeds on a loaded machine, took 5.1, 6.0 and 5.8 s of CPU before these
rules and 5.1, 5.4 and 5.8 s with them, with equal counts of events.

## Slow agents on virtual time

The logs of the storm that emptied 3 nodes for nobody were gone. `tests/scheduler/test_slow_agents.py` therefore delays each message to an agent at random, and its
acknowledgement by up to Linux's 0.2 s, for a request of 12 of 40 nodes with a deadline of 60 s. Up to 39 of 40 seeds emptied a node for nobody, for five causes.
The last column lacks that change.

| Cause | Change | Failed seeds without it |
| --- | --- | --- |
| A node whose first answer was late stayed in the list of overdue ones. The second lookup of the program, after 0.5 s, made it overdue again after it was emptied | Taking it ends the entry | 11 of 40, even with acknowledgements within 40 ms |
| A clean victim that was asked again before the commit had only 50 ms for its acknowledgement | It has 0.2 s, unless the cutoff is within 3 s | At least 20 of 40 |
| The 75 ms test of an overdue node still counted after the node had answered and was fenced | The answer ends the test | 31 of 400, with 4 of 5 nodes |
| A short probe of an emptying victim counted if the node was clean and asked again by the end of the isolation check | A probe counts only for the question that it followed | 4 of 150 |
| It also counted if a later test had begun by then | Whether it counts is decided on its arrival | 1 of 40 |

With all five, none of 2,400 runs does. Which of them the storm had is not known, and no storm was run for this. The first guess, spares after a stall of 0.75 s, was
wrong: that run's slowest start took 0.31 s. Giving a clean victim the whole stall timeout, like an emptying one, would delay the replacement of a dead one by 0.65 s.
Now it is 0.15 s later than before.

Not changed: if a third of all acknowledgements take 0.1 s and a request needs 14 of 16 nodes, the tests of 50 and 75 ms keep some of them in quarantine. It was refused in 5 of 6 seeds,
and killed nothing.

## Loans, reservations and preempted jobs

| Case | Options | Chosen |
| --- | --- | --- |
| Loans fill `max_nodes`, and a demand can tell the returned node from them | Moving the preference to any loan would delay a head that needs that node | The returned node waits, and the first loan is not extended. That idles it for at most `max_loan_s`, which the oracle now allows for this case alone (seed 550) |
| A shrunk pilot regrew on the nodes of a preempted job, whose planned start was the pilot's end | Without any regrowth while such a job waits, a pilot could not even take another's surplus | Regrowth must leave the job its nodes as if the requests had ended. Loans get the rest |
| A request moved a pilot's minimum onto the nodes of the 21st later reservation | Refusing the 21st reservation would end a year's schedule of beamtimes | All are booked. An urgent plan beside 100 such reservations takes 8 ms instead of 3, and beside 1,000 65 ms, as a plan of the queue does |
| An extension had 1.9 s to reach its node, and took up to 3.9 s at 100,000 nodes | An agent that ignores a late extension would lose the same tasks, and the node too | The leader's step allowance, 5 s there, is added. It was not run at that size. The gate keeps its rule, because a failover or a partition can still delay an extension |
| `replaces_end` was set for each grant that ended before its pilot, also with its holder | | Only a maintenance window sets it |

Of 4,800 fresh seeds of the oracle and 720 of the simulator, six failed, and each also without these changes.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 1471001238 | Two windows on different nodes each left a reservation enough nodes at any time, but too few that last. Its request was refused | A window must also keep the lasting nodes |
| 2471000391, 2471001014 | The oracle had deducted the node that a resize keeps from that request, and still counted it as available to another | The oracle is corrected |
| 2471000113 of the simulator | A user released a node before its start report was read, so the granted request listed that rank as `starting` | The check skips released nodes |
| 1471001458, 3471001290 | A planned start that moves at a window, and a dry run beside a regrowth | Open, as expected failures |
