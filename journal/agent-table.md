# Sets of nodes between the leader and its agents

## The problem

At 100,000 nodes the leader's one thread was 43% busy at rest, and saturated at 40 to 60 requests a second. Of its 21 ms for a request of 25
nodes, 3.0 were building and relaying messages and 1.9 reports and heartbeats. [Gateways](gateways.md) held the sockets, but the leader still built,
encoded and decoded each agent's message, kept its clock, and renewed its lease. On 4,000 real agents it computed for 63 ms
[before the first agent heard of a fence and of a grant](where-the-time-goes.md), because all messages left together.

## The design

`AgentTable` is one state machine without I/O. A gateway runs one, as does the replica for its own connections, and so do all simulations.

- The leader sends one `SetTerms` for the nodes with the same terms, in cluster time. The table converts the times to each agent's clock,
  fills in the rank, and writes each message as soon as it is built. Large sets go in slices, the newest first. That replaces the leader's
  queue of terms, and its limit of 80 MB/s for node lists, which alone took 2.25 s for 10,000 nodes.
- The table removes the clock from a report and sends equal ones as one `SetReport`, at most every 2 ms. A repeated report is a serial number in a list.
- The table renews node leases.
- Gateways start by themselves above 1,500 nodes, because they now take over a request's work too.

**The leader still decides what is silent.** The prototype kept liveness in the gateway. But the time of a node's last report also decides which
rank failed first, whether a fault is an outage, and until when a Grant is valid. A watermark for a whole set would blur each of these by a heartbeat
interval. One store for each heartbeat keeps them exact.

## How the invariants survive

| Invariant | Under a crash, a pause or a slow link of a gateway |
| --- | --- |
| 1. Only the agent starts | Unchanged |
| 2. Proof before grant | A set has only agents that sent that very report, with its term, epoch and nonce. The table drops a report of another term, or one before its announcement. The replica drops the reports of a connection from the moment that a newer one replaces it, on whichever gateway. The leader applies the report to each node as before |
| 3. Commit before send | A table gets terms only after their commit. It renews only an epoch that the leader has confirmed in this term, and stops on *receipt* of a Revoke, even if that waits in a slice. Its `Authority` ends `authority_timeout_s` after the start of the latest commit, and follows that commit's terms on one ordered link. So a gateway that has missed a fence stops as early as a deposed leader |
| 4. Unique epochs | The Grant has the committed boot id, not the connection's |
| 5. Anchored times | Terms have absolute cluster times. The gateway shares the leader's `CLOCK_BOOTTIME`, and converts with a lower bound of the agent's clock, so a pause only shortens them. A renewal counts from the agent's own reading, which precedes the check of the authority |
| 6. Requeue after proof | Follows from 3: `lease_margin_s` exceeds `authority_timeout_s` |
| 7. One offer outcome | It stays in the leader's transaction |

The fault simulator gives each replica two gateways in 5 of 11 seeds, pauses and kills them, and delays each link by itself. Its new check
`lease_bound` states the bound of invariant 3 directly. A first version relied on `one_attempt` to catch a table that ignores its
authority, and that planted bug survived two minutes of seeds: few tasks outlast a lease and its margin.

Its first finding was as old as the gateways: one that stalls for less than `authority_timeout_s` is not replaced, but with a `node_timeout_s` of
3 s its ranks were declared lost and restarted (1 of about 800 seeds). The defaults leave 8 s. Now a gateway's silence of half a heartbeat interval
restarts the ranks' timeouts, as a new leader's greetings do.

## An independent check

A separate review checked the invariants against the code of `61831b9d`, including [the stored sets](node-sets.md).

| Fault | Why the invariants hold |
| --- | --- |
| A gateway crashes | Its agents are disconnected, which discards their proofs (2). What it had not sent is sent again after their next reports |
| A gateway pauses | A late proof has its old nonce, and a late Grant absolute times and the committed boot id (2, 4, 5). Its `Authority` expires by itself (3, 6) |
| Gateways or slices pass each other | The replica's serial numbers order an agent's connections. The agent ignores an older epoch or version, and keeps the highest nonce (1, 2) |
| The leader is deposed | Only probes precede a commit, and they change no state. Both ends drop the reports of another term (3, 7) |
| An agent reboots | The first report with another boot id ends the ownership, and an earlier Grant names the former one (1, 4) |
| An agent moves to another gateway | **One gap in 3, now closed.** If it reconnected during a commit, the new gateway got that commit's `RenewNode`. A fence sends no `Revoke` until the leader has the connection's first report, so a backlog of reports extended the lease by its own length. Such a connection now gets no lease |
| A name is reused | Its new set has a later sequence than any that still names it, and its fence an epoch from the counter (4) |
| Release 0.5.0 runs beside it | No message to an agent has changed, and no set is stored until every replica reads them. **A leader of 0.5.0 reads no overload refusals,** so it can grant the retry of one. The run now takes precedence, and [overload refuses nothing](bugs/overload-refusal-becomes-grant.md) until every replica is upgraded. This row was only read, not run |

Ten bugs were planted, each for up to 30 seeds with gateways. The simulator found five: a proof that counts for the whole epoch, one boot id for a set,
sets in reverse order, an overestimated agent's clock, and a reused epoch. The last three are now tests. Four of the others fail `test_agent_table.py`:
renewals after a Revoke or before a confirmation, the connection's boot id, and reports of a replaced connection. Nothing found a table that
relabels a report with the present term.

## Measurements

`size_targets.py --slots 1 --task-duration 60 --job-duration 15 --jobs 2000` on 32 cores: 100,000 agents without sockets and 300 real pilots.
That is less than the default of 10,000 jobs and 7 slots. Each figure is of one run. "Before" is 6bffc908, so the difference includes the set
records, the table, the transitions by set and other changes of that morning, which were not timed separately.

| Shifts of 10 s; the generator's lag has a p99 of at most 8 ms | Before | 0986b792 | With `MAX_DELIVERY_S` = 0.04 |
| --- | --- | --- | --- |
| The leader's share of a core without requests | 77% | 57% | |
| 50 requests a second: p50, p99 | 0.308, 0.842 s | 0.044, 0.369 s | 0.070, 0.523 s |
| 100 requests a second: p50, p99 (target 0.25 s: **missed**) | cut off by the timeout | 0.082, 0.394 s | 0.140, 0.735 s |
| The gate | not run | not run | passed: 451,733 tasks, 1,530 requests |

An earlier pair of runs had every phase, but the host starved the second one: its virtual CPUs waited 101 s, against 2.8 s. The gate did not run.

| | Before | a5318662, starved |
| --- | --- | --- |
| 300 nodes: p50, max of 40 (target p99 0.2 s: **missed**) | 0.080, 0.628 s | 0.075, 0.568 s |
| 10,000 nodes: p50, max (target 1.5 s: **missed**) | 4.8, 9.8 s | 1.9, 2.1 s |
| 50 requests a second: p50, p99 | 0.41, 1.03 s | 3.5, 5.0 s |
| 100 requests a second: p50, p99 | 2.8, 7.9 s | 6.6, 14.4 s |
| Failover: max | 0.58 s | 0.55 s |
| A request for every node | the leader loses its term | the same |

The shifts of the starved run were worse than before. That did not recur, and its cause is not proven. The hypothesis that delivery slices of 5 ms
delay the reports was wrong: slices of 40 ms were slower, so `MAX_DELIVERY_S` stays 0.005.

Transitions, reports and their answers are handled by set, and nodes in the same state share one state object. In `leader_shift.py` with requests of
1,000 nodes, that reduces the Python calls for one node's transfer and return from 550 to 276.

## Not done

- **A request or job of the whole machine still deposes the leader:** its steps take up to 2.5 s. The xfail of `test_plan_cost.py` stays.
- The leader still decides liveness, from the lists of node ids that the tables forward. `Ledger` is not split.
- Most wire compatibility with releases before 0.5.0 remains.
- Not measured: 200 requests a second, the cold start and a soak.
- **A run's node list is still sent to each node,** so its bytes grow with the square of the run's size: 180 MB for 10,000 scattered nodes. The
  leader's share is now one copy for each gateway. A linear cost needs the agents to pass the list on among themselves, which those of 0.5.0 cannot.
- A report with a time on the agent's clock, such as a holder's end, forms no set.

## Two tests that the redesign lost

A table that relabelled a report's term passed, because the test's two reports then became equal. And an unsent heartbeat could answer a later probe of
an agent that sends no nonce, which the former relay had prevented. Both have tests again, and the second a fix.
