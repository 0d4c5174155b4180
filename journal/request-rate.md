# The leader's work for each request at 100,000 nodes

[gateways.md](gateways.md) got 100,000 agents connected to an otherwise empty cluster. This page is about the same size
with 300 busy pilots, 1,000 waiting jobs and loans. The results are in [loaded-cluster.md](loaded-cluster.md).

## Method

`benchmarks/leader_shift.py` drives the state machine and the encoding of its records in one process, so a profile costs
no machines. It found the work for each node. It missed every overload that depends on real time: those appeared only
with `benchmarks/scale_shift.py` on separate machines. The changes went in together with those of the planner, and were
not timed one by one unless a figure is given.

## Work that was removed

| Cost | Change |
| --- | --- |
| One etcd key for each node and event of a commit | `BatchLog` stores a commit under a few keys. It is used only with gateways, so a small site can still return to 0.3.1. The fault simulator does not run it |
| Decoding events to seal a segment | The encoded events are joined |
| A heartbeat ran all of `apply_report` | An unchanged report of an unchanged node only records liveness: 7.7 to 2.5 µs |
| A request read the allowance and the nodes of all 300 pilots | Allowances are computed when read. The victim search starts from a shortlist of pilots |
| The node list in each of a run's grants: quadratic | It is compressed: 69 to 18 KB for 10,000 scattered nodes. It is still quadratic |
| Each accepted loan forced a plan of the whole queue | On a large site the next plan applies the acceptances together |
| A request of 300 nodes sent a message to, and stored a record of, most pilots before its command started | Above 32 pilots both wait until after the start. The node's agent tells the pilot at once anyway |
| A node returned to its pilot and was taken again within 0.1 s: 26 offers for each request at 30 a second | From 10 requests a second, a free node waits 0.4 s for the next request. The price is a slower regrowth during such a stream |
| Each renewal of a pilot left a reference cycle, and the nodes' costs were tracked: collections of 0.12 to 0.22 s every 4 s | Neither is. The next run logged none above 0.1 s during a shift |
| Young garbage collections | Their threshold is 20,000 objects |

## Steps that deposed the leader

A step longer than `leader_timeout_s` ends the term, and the next leader meets the same work.

| Cause | Bound |
| --- | --- |
| Draining or resuming all nodes | 5,000 nodes for each commit, and for each plan's drains and offers. The longest step at 100,000 nodes: 0.87 s and 0.46 s on a loaded machine |
| Messages to all nodes of a large job | 500 agents a step, small runs first |
| All pilots ran out of tasks, and 20 jobs of 5,000 nodes started in one plan | 15,000 nodes start together, or one entry of any size |
| A 10,000-node handoff was planned again in each of its steps, and took 24 s | The interval between plans grows with the nodes of open handoffs |
| Each pending request counted all overdue nodes | They are sorted once for each plan, and a request bisects them |
| 10,000 Grants with the node list at once, and again for a later end time | 80 MB/s, and a running rank's Grant has no list |
| Clients timed out after 0.4 s, reconnected, and their handshakes delayed the other answers | The client's timeout grows with the deadline, up to 3 s |
| 200 pilots started at once on one service host, missed their start timeout and restarted for ever | The host paces the starts |

A handoff of thousands of nodes also waits 0.2 ms for each before it takes one for silent. Before that it quarantined live nodes, whose
answers were in the leader's own backlog.

**One job of about 100,000 nodes is still granted in one step** of a few seconds. Splitting it would need a state between
queued and running in the stored record. Such a site needs a longer `leader_timeout_s`.

## At 1,000 nodes

The state machine's CPU time for a request of 300 nodes, as the minimum of 30 in each of three alternated runs on a noisy machine: 10 to 17 ms in
release 0.3.1, 15 to 26 ms with the new planner, and 13 to 16 ms now. So the regression is about undone, and no gain over 0.3.1 was shown there.

## Tried or considered, and not kept

- **Transparent huge pages**, since the profile is flat and a random access to the heap costs about 200 ns on these
  machines: no gain.
- **Heartbeats that end in the gateway.** The leader would lose each node's clock reading and its own evidence of
  liveness. A longer `heartbeat_interval_s` gives most of the gain with no code.
- **No probe of a clean node before its grant.** It saves a round trip, but a request could be granted a dead node.
- **LZMA for node lists**: not worth its time in the leader's step.
- **Sharding the ledger.** It is the way past one thread, but a request's victims, the headroom and the queue's
  reservation all span the whole cluster. It was not built.
