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

## Not done

- **A run's node list is still sent to each node,** so its bytes grow with the square of the run's size: 180 MB for 10,000 scattered nodes. The
  leader's share is now one copy for each gateway. A linear cost needs the agents to pass the list on among themselves, which those of 0.5.0 cannot.
- A report with a time on the agent's clock, such as a holder's end, forms no set.
