# A soak stopped receiving requests, and the memory of etcd and of followers grew (open)

**Found by** the [soaks at 24,120 nodes](../loaded-cluster.md) (K-31).

**Tried** for 5.5 minutes on 4,000 model agents with 8,000 running tasks of 60 s. The replicas stayed at 232 to 236 MiB, and the requests after it were
granted. etcd's leader grew from 104 to 122 MiB in 5 minutes, while the store gained the tasks' results, and had not levelled off. The run is too short
to confirm or exclude unbounded growth. The stop and the followers' growth did not reproduce, so it has no test.
