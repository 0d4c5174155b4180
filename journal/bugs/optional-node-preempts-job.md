# A request preempts a job for an optional node

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** `--nodes 3 --min-nodes 1` beside 2 free nodes preempted a job of 4 nodes.

**Cause.** The booking of the optional nodes fell back to the jobs' nodes, like that of the minimum.

**Fix.** If the minimum starts as early without the jobs, the optional nodes are booked without them too. That costs one more search for
each request with optional nodes, while a preemptible job runs. A request whose minimum needs a job still books its optional nodes on all
jobs, because it would otherwise leave the emptied nodes of that job unused.

**Test.** `test_optional_nodes_preempt_no_job` in `tests/scheduler/test_preemptible_jobs.py`. The oracle still counted the jobs' nodes
as available for optional nodes, which failed 1 of 600 fresh seeds (3073520455). It now does so only if the minimum needs a job.
