# A second partition soon after the first lost the store's quorum

- **Found by** the benchmark of short deadlines. In a network namespace, partitions of 3.5, 7 and 14 s delayed the rejoin by 2.9, 6.2 and 12.4 s.
- **Cause.** `ss` showed etcd's Raft streams in TCP's exponential backoff. etcd 3.5.30 did not replace them.
- **Fix.** Before `store run` becomes etcd, it starts a short-lived process that sets `TCP_RTO_MAX_MS` on etcd's peer listener. The rejoin then took 0.1 to 1.0 s after partitions of up to 28 s.
- **Limits.** It needs `pidfd_getfd`. Before Linux 6.15 it sets `TCP_USER_TIMEOUT` instead, which gave 0.2 to 1.6 s in five partitions, and 7.1 s after one of 28 s. That option was tried only on a newer kernel.
- **Test.** `tests/store/test_partitions.py`, with 3 s between the partitions. `benchmarks/short_deadlines.py` needs separate machines, was not run, and keeps its longer pause.
