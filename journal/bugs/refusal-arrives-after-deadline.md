# A refusal reached the client too late, so the answer was `unavailable`

**Found by.** CI on a starved host: `test_silent_nodes_get_substitutes` failed in three runs.

**Symptom.** A request with a deadline of 10 s waited for silent nodes. The scheduler refused it after 9.1 to 9.5 s, and
the client gave up after 9.75 s.

**Causes.**

1. A waiting request was refused at its cutoff, 0.75 s before the client gives up. The answer needs up to four commits.
2. Each poll of a recorded request waited for a linearizable read, which only a new request needs.
3. Each poll began with a response timeout of 0.8 s, however slow the previous one had been. So the client discarded
   answers, and waited 0.5 s before it asked again.

**Fix.** A request that is not admitted is refused 3 s, or 30% of the deadline, before the deadline. Lost nodes still get
5 s if the cutoff allows it, and a new leader waits while first reports arrive. An admitted request keeps its cutoff.
Polls skip the read. The response timeout is at least three times the previous response's delay, up to 3 s.

**Measurement.** 64 nodes on 4 cores, 22 of them stopped, and requests for 64. `strace` delayed etcd's `fdatasync`, and
also slows its other system calls. The figures are `unavailable` answers.

| Starvation | Before | Fixes of 1 and 2 | Final |
| --- | --- | --- | --- |
| 8 busy processes, 100 ms for each sync | 4 of 4 | 0 of 4 | 0 of 4 |
| 8 busy processes, 200 ms for each sync | 4 of 4 | 2 of 4 | 0 of 4 |
| 72 busy processes | 2 of 4 | 0 of 4 | 1 of 4 |

In the middle column, a refusal also used its new margin to probe nodes for 0.75 s. It no longer does. In the
remaining failure, the refusal came after 7.3 s and two replicas timed out, while other work loaded the machine too.

**Cost.** Work that ends early, or a node that rejoins, between 3 s and 1 s before the deadline no longer serves the
request. Here the promise to wait until just before the deadline (URG-9) conflicts with the promise of an answer by the
deadline. The answer comes first, and the difference is a known issue. After one slow response, a client that is then cut from the leader needs up to 3 s to notice.

**Not changed.** With a deadline of 5 s or less, a request that waits for lost nodes is still refused at its cutoff.

**Tests.** `tests/scheduler/test_deadline_margins.py`, `tests/client/test_failover.py`.
