# Sets of nodes in the store

## The problem

Each transition of each node wrote a `NodeRecord` of about 190 bytes, with the node's description. A request for 25 nodes committed
56 kB, and encoding took 1.4 of the leader's 21 ms for it. A job of 100,000 nodes committed 21 MB in 1.5 s, which alone exceeded
`leader_timeout_s`. Each fence drew its own epoch, so no two records were alike. And the number of gateways selected one of two commit formats.

## The design

- **Consecutive fences of one step share an epoch,** as the nodes of a grant already did. An epoch only has to rise on each node. A new one
  is drawn if any other was issued meanwhile, or if the node or its agent has reached the shared one.
- **`NodeSetLog` stores the nodes of a commit that have the same state as one `NodeSetRecord`:** the state once, and lists of names, boot ids
  and preferred pilots. A `NodeRecord` remains as the registration, and is rewritten only with a new description. The latest set that names
  a node wins. A set is deleted when no node is left in it, and rewritten when a quarter is.
- **Every site commits in batches.** Release 0.5.0 reads them.

A store of 0.5.0 is a valid store without sets, so nothing is migrated and no second reader exists.

**The rolling upgrade.** A replica of 0.5.0 cannot lead with a set in the store. Each replica states the highest format that it reads in
the report that it publishes every second, and 0.5.0 publishes none. A leader writes a `NodeRecord` for each change until it has a
*current* report with format 3 from every other replica. A stale report does not count, so a replica that was upgraded and taken back
keeps the old format in use. From the first set on, every leader writes sets. A set has the version byte 3, so 0.5.0 names the cause.
The price: while one replica stays down since before the upgrade, the ledger stays in the slower format.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Integer node ids and roaring bitmaps, as in the prototype | 74 bytes for 25 nodes and 15 kB for 10,000, against 280 bytes and 110 kB of names | Not built. The events and the run's record of the same commit carry the names anyway, and a grant has a boot id of 33 bytes for each node, so the commit would shrink by about a fifth (an estimate). A leader of 0.5.0 drops an id whenever it rewrites a record, so ids would need a migration of all nodes in the middle of a term |
| Ownership shards that commit by themselves | Prototype: 100 requests a second at p99 0.13 s, the same as without; 35% more CPU in the gateways | Lost. The allocator remains the limit, and each shard adds two serial commits and an election |
| Boot ids in the registration | Would save 33 of 44 bytes for a granted node | Not built: a restart of all agents would then write every registration again |

## How the invariants survive

The record of a set is in the same transaction as the records that it replaces, so invariants 3, 6 and 7 of
[protocol.md](../docs/protocol.md#invariants) are untouched. A grant still stores each node's boot id (4). A proof is still compared with
the node's own epoch, and arrives on the node's own connection, so another node's proof of the same epoch counts for nothing (2).

The fault simulator expands the sets with its own code, and compares every new leader's nodes with the commits. In three of seven seeds
it changes the format in the middle of the faults. `tests/scheduler/test_node_sets.py` does the same for lagging followers that apply the keys in part.
