# A queued job killed the pilots' tasks again and again, and did not start

**Found by** an independent test at full size. With no fault, one job had 3,330 and then 3,442 of 4,000 nodes emptied. On 10 nodes with a short request every 4 s, it killed 62 attempts in 40 s.

**Cause.** A request that arrived during the victims' notice took one of the job's nodes, so the job released all others, and the pilot grew onto them. When the request ended early, the job signalled them again.

**Fix.** The head of the queue keeps its empty nodes for `reclaim_grace_s` after its latest signal. If the request ends by then, the job starts without a further round. Requests and backfill can still take the nodes.

**Cost.** Those nodes idle for up to that grace, 30 s by default. Keeping them until the request's end was not built, because most of a cluster could then idle for hours. So a second round
remains possible after a longer request or a failover, but a third needs another long request that arrives within the notice. An entry behind the head keeps nothing.
The oracle's check for idle nodes allows exactly that period; 1 of its first 6,000 seeds needs it.

**Test.** `tests/scheduler/test_backfill.py::test_job_that_loses_a_node_to_a_request_keeps_the_others_for_a_grace`.
`test_job_that_loses_a_node_to_a_request_reclaims_no_node_twice` shows what remains, and is expected to fail.
