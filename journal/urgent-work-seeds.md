# Seven oracle seeds with urgent pilots, preemptible jobs and windows

Each of these seeds failed once in 15,000. They had seven causes, and each change fixes its own seed by itself.

| Seed | Cause | Change |
| --- | --- | --- |
| 2000005763 | A request took the only node of a pilot outside rack r0. The pilot's `min_nodes` then stayed on the nodes of a reservation that started after the request's end | While a pilot has a minimum, the next 20 reservations before its end are booked before the requests, if any has constraints or a window exists |
| 2000012136 | The oracle deferred an admitted request into a maintenance window to make another feasible | The oracle treats that request as a competitor |
| 2000011631 | A pilot's meter was created by its first offered node, and a failover within 10 s lost it | A new meter is saved at once |
| 2000012654 | A resize listed its pilot's lost firm nodes only at its submission. The failover was incidental | The list follows the quarantines, and a new leader updates it when its recovery ends |
| 2000013740 | A rack had one node that was not late and three that were no job's, but none that was both | The ranking subtracts the jobs' nodes from the timely ones |
| 2000005290 | After a node that ends by itself had replaced a victim, the next search chose kill times as if the request could start at once | The earliest kill time includes the ends of the nodes that the demand already has |
| 2000014883 | A firm and a reclaimable node of one pilot shared a batch, so the second was not masked and went to two assignments | `Owned.request` is a part of a batch's key |

**A request or a later reservation.** Three rules could resolve 2000005763. Letting the reservation take the pilot below `min_nodes` breaks that
promise. Giving the node back to the pilot after the request is no guarantee, because a pilot may decline it. So the request is refused, as it already is
when a later advance notice needs the pilot's other node. The oracle now deducts such nodes for reservations as it did for advance notices.

**A resize whose lost node rejoins.** A list that only grows would be simpler, but it would kill tasks for a node that the pilot has again, or refuse a
resize that lacks nothing. So the list also shrinks, and a resize that lacks no node commits at once.
