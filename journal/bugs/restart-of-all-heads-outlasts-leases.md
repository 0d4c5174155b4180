# A restart of all heads at a large size can outlast the leases (open)

**Found by** the [reconnect storm](../reconnect-storm.md) at 19,500 nodes, where 3.8 s of a lease were left.

**Tried** three times with `benchmarks/scale.py` on 4,000 model agents in 4 processes and 30 pilots. All store members, schedulers, service hosts and
pilots were killed, and started again after 1 s. Requests continued. The new term began after 5 to 6 s, and the gate passed each time.

| Load on the machine's 32 cores | Nodes of a request | Ownerships whose tasks were killed for no command | Seen in the logs |
| --- | --- | --- | --- |
| About 90 | 1 | 1 | 2 nodes quarantined as silent |
| About 105 | 300 | 266 | 362 nodes quarantined as silent, and reclaims withdrawn |
| About 280 | 3,000 | 2,754 | Pilots released nodes as unreachable, and 2 pilots were restarted |

The losses of the first two fit [late answers to a request](mass-emptying-loses-term.md), and no expired lease. The third was not traced, and may include
expired leases. The model agents needed 40 s or more to reconnect, with one handshake thread for 1,000 of them, so none of this shows the timing of real nodes.

The [release of slow nodes](slow-adoption-releases-live-nodes.md) is fixed.

**Why the rest stays.** If the schedulers and a pilot's process are down together for `node_lease_s`, nobody renews the lease. A node cannot tell that
from its own partition, in which the pilot repeats its attempts after the lease. A node that waited for `outage_limit_s` would run two attempts at once,
unless the tasks of every dead node waited that long too. A site can choose that with `node_lease_s`.

**Test.** `test_tasks_outlive_an_outage_of_the_schedulers_and_their_pilot` in `tests/pilot/test_adoption.py` is expected to fail.
