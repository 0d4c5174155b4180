# Plans that undo each other

All figures are from simulation with [the planner's oracle](planner-checker.md), on clusters of 4 to 12 nodes.

## The problem

The rebuilt planner (`73f23e4`) failed about 1 seed in 750. No single cause had more than a tenth of those, and the first guess was
that they were independent accidents. Reading about 250 traces showed otherwise. Each plan is computed afresh from counts by pool, with
greedy choices, and most faults were two correct plans in a row that disagreed. The first killed a task, and the second had no use for the node.

## What was changed

| Kind | Example seed | Change |
| --- | --- | --- |
| A request took the node that a job had emptied, spared its own victim, and the job killed again | 11189 | A demand takes its own victims before another demand's nodes |
| A node that was emptied for one pilot went back to its donor, because their shares had changed meanwhile | 9614 | The node stays with that demand until it is offered |
| The plan that killed for a pilot and the plan that made the offer applied different conditions. **The kill repeated 2 to 25 times a second** | 28815, 241721 | Both causes are fixed. As a bound on the next one, a pilot that cannot take its node causes no kill for `idle_release_s` |
| A pilot's floor or a reservation was placed in another pool than before, on the nodes of a handoff | 21224 | One mechanism, `keep_present_nodes`, moves them off the nodes that any demand has. It replaced two |
| A reordering that failed left the floors where it had moved them, so nodes were booked twice | 27538 | Each timeline has one log of its moves, which is reversed to a mark |
| The headroom was the sum of each pool's minimum, although the minima fall at different times | 12679 | It is the minimum of the sum |
| A new leader planned with half of the nodes, shrank or postponed a request, and changed it back 0.2 s later | 25156 | A request that cannot be met in full stays as it is for `substitution_timeout_s`. One that can does not wait |
| The ranks of a run end microseconds apart, and a plan between them took a victim | 801432 | Ending nodes count wherever idle ones do, also at a pilot's end |
| A job that was starting exchanged a node for one that the head or another job needed | 207840, 78076 | Starting entries hold their counts. Backfilled ones are continued after the head is booked |
| A request that cannot be met held only the nodes that were free for its whole wait, so its hold changed with other bookings | 46379, 90235 | Holds are independent of each other, and may overlap bookings |
| An advance notice counted on a node that would not be empty for a minute | 8028 | It books substitutes, before newer requests are admitted |
| The only free node was slow, while a request with a long deadline held clean ones | 44347 | The two exchange nodes |
| Two plans replaced each other without end, each caused by the answer to the other's probe | 122239, 184951, 10839 | An answer causes a plan only if it changes the proof or the estimate |
| A pilot released a plain node in the step in which it got back a reserved GPU node, so **the reservation was broken** | 136195 | A pilot with a minimum is not asked to release nodes while it is about to get one |

Two changes alter what users see. The grace of a request with a later start counts from when its first victims are named, so an advance notice
starts on time instead of up to a grace later. No task is killed for a pilot that ends within a minute.

## What failed

| Attempt | Result |
| --- | --- |
| An entry that exceeds the headroom waits until earlier entries have committed | It missed its own planned start. It now gathers its nodes, and only its commit waits |
| A backfilled entry may exchange nodes only within its pools | It waited for a slow node beside idle ones, in about 20 of 100,000 seeds |
| Any request takes an idle node in place of one that is still exiting | It starts sooner and loses no more work, but the exiting node was then emptied for nobody. It is now done only within 5 s of the cutoff, where a slow node would cost the grant |
| Every booking of a request can be moved between pools | A request of a reservation's user was moved off the reserved nodes, and its use no longer counted. Such bookings are fixed |
| No immediate request is refused while another has substitutes | About 20 of 100,000 seeds refused too late. It applies only to a request that was admitted |
| A new leader keeps a request's nodes, and refuses it in the same plan | The leader crashed. The oracle did not find it; the fault simulator and the exhaustive search did, within minutes |
| Pinning a request that is about to commit, against the endless plans | It did not stop them. The next cause would have needed another pin |

An exact assignment, as a flow over pools and times, was considered and not built. It would remove the moves, but not the other kinds,
and a request's nodes must stay the same over its walltime, which a flow does not express. Chains of moves came
[later](reservation-bookings.md).
