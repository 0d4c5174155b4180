# The storm test fails its gate on a starved machine

**Found by.** CI, and then 3 of 8 runs on a virtual machine whose host took about 30% of the CPU time.

**Symptom.** `repeated_task` in `test_storm_passes_the_gate`, at 1,000 nodes.

**Cause.** All 7,000 probes append to one file, which the test kept on a disk, unlike the demo and the benchmarks. They
queued for its lock: in the failed runs, records were appended up to 26, 36 and 32 s after their times. A probe that
waits there after it has read the time of its end is then signalled, and the checker takes it for completed. With
thousands of runnable probes, agents also stopped answering, and pilots released their nodes as unreachable.

**Fix.** The cluster tests keep the evidence in memory. The checker, the sizes and the limits are unchanged. The next two
runs passed while the host took 20 to 30%.

**Cost.** The evidence of a failed test is deleted. The cluster's logs remain.

**Test.** `tests/cluster/test_storm.py`.
