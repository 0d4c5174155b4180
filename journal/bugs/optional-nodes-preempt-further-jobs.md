# A request preempts further jobs for its optional nodes

**Found by.** An independent test of the [fix for one job](optional-node-preempts-job.md).

**Symptom.** With three preemptible jobs of 2 nodes on 6 nodes, `--nodes 6 --min-nodes 1` preempted all three.

**Cause.** `_enlarge_booking` spares either all jobs or none, and this minimum needs one.

**Open.** No fix was tried. A booking has only counts by pool, and the jobs are selected afterwards. The optional nodes would have to be
limited to those of the jobs that the minimum selects, and stay so in each plan until the preemption.

**Test.** `tests/reproductions/scheduler/optional_nodes_preempt_further_jobs.py`.
