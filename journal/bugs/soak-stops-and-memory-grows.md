# A soak stopped receiving requests, and the memory of etcd and of followers grew

**Found by** the [soaks at 24,120 nodes](../loaded-cluster.md).

**Tried** for 5.5 minutes on 4,000 model agents with 8,000 running tasks of 60 s. The replicas stayed at 232 to 236 MiB, and the requests after it were
granted. etcd's leader grew from 104 to 122 MiB in 5 minutes, while the store gained the tasks' results, and had not levelled off. The run is too short
to confirm or exclude unbounded growth. The stop and the followers' growth did not reproduce, so it had no test.

**Followers.** A standby followed 9,000 jobs and requests on 40 nodes, on virtual time, through the real codec and batches. What it can reach grew to 12.9 MB while the
histories of runs and offers filled, and was 11.4 MB at the end. Only the summaries still grew, which end at 50,000 runs, and after them a digest of 10 bytes for each run.
The store kept 65 to 92 keys. `tests/scheduler/test_standby.py` counts the objects with short histories. A history holds node names, so it is larger on a large
cluster. That fits the soak's 110 MiB, but was not measured there, and the count covers neither the mirror's watches nor the agents' connections.

**etcd.** Three members with the scheduler's maintenance took 200 writes of 4 kB a second.

| Writes | The store | Anonymous memory of a member | Mapped files |
| --- | --- | --- | --- |
| 72,000 to the same 1,000 keys, after the first minute | 47 to 54 MiB | 86 to 111 MiB, with no trend | 78 to 81 MiB from 90 s on |
| Then 60,000 to new keys | 239 MiB | 116 to 124 MiB | 245 MiB |

So the history is compacted, and the resident size follows the stored data, which `store_quota_mb` bounds. In the soak the store doubled, by 115 MiB, while etcd gained
326 MiB. The rest may be Raft's log, of which etcd keeps up to 10,000 entries of any size. No run of 20,000 nodes has confirmed that.
