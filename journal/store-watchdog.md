# Replacing a Raft leader that commits nothing

**Problem.** etcd sends heartbeats and entries on separate connections. If the leader's link drops large packets, the first large entry
blocks the second for good, while the heartbeats prevent an election. No scheduler can lead, and 0 of 11 requests were granted.

| Option | Verdict |
| --- | --- |
| Any scheduler replica calls `MoveLeader` | The first plan, and not built. Only the leader accepts the call, and it hands over only to a follower that has every entry |
| Remove the member | That is a commit |
| Kill etcd | It must pass the start gate again, which waits without a limit if another member is down |
| Judge the peer sockets' send queues | Needs root, and cannot tell two peers behind one address apart |
| **A watchdog beside each member pauses its own etcd** | Chosen. The heartbeats end, the others elect a leader, and the member keeps its state. It needs no network and no scheduler |

The watchdog judges by an empty write, so the cause does not matter. Three replicas with 10 busy nodes, on one machine, and requests with a deadline of 5 s:

| Link of the Raft leader | Granted |
| --- | --- |
| Packets above 1,500 bytes are dropped | 5 of 5, against 0 of 11 |
| 60 kB/s, and the excess is dropped | 5 of 5, after a pause |
| 20 kB/s | 5 of 5. etcd elected another leader by itself |

A delay was not tested, because the kernel had neither `netem` nor `nfqueue`. A round trip just below the probe's timeout of 1 s is not detected, and
misses short deadlines. A lower timeout would also fire when all disks are slow, where an election only adds to the outage.

**Cost.** One Python process for each member, and two Raft entries a second. If all members need more than 1 s for a commit, the leadership rotates,
unless [their disks are the cause](bugs/watchdog-stops-store-with-slow-disks.md).
A watchdog that is killed during a pause leaves its member stopped.

**Wrong guess.** The first test passed without the watchdog. It sent the large write through a follower, whose proposal shares a connection with its
responses to heartbeats, so the leader stepped down by itself.
