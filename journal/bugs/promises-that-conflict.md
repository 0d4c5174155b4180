# Promises that conflict under a fault

**Found by.** An independent comparison of the manual with the brief, and of the checkers with those of 0.4.0.

None is fixed, because each fix would break another promise. No code was changed for them.

| Symptom | Why it stays |
| --- | --- |
| A refused request has killed tasks (URG-10) | A node shows that it cannot be emptied only when it is emptied. Doing that one node at a time only lowers the loss, and misses deadlines |
| A reservation is not kept after more failures than the headroom covers (URG-19) | The only other nodes belong to jobs and loans, which nothing may shorten (LOAN-4) |
| A process that survives SIGKILL delays its node's handoff (TASK-14) | The node would have processes of two owners (OWN-1). Another node takes its place if there is one |
| A refusal beside a silent node is not immediate (URG-9) | Its count would include that node; see [immediate-refusal-counts-silent-node.md](immediate-refusal-counts-silent-node.md) |
| A restarted member waits for a lost one (STORE-3) | It cannot tell that its own disk is not an old one, and only the lost member may have the latest writes (STORE-1) |
| An outage longer than `outage_limit_s` kills tasks | A pilot cannot tell an outage from a partition, after which the leader gives its tasks to another process, and no two attempts may run at once |

**Tests.** `tests/scheduler/test_design_limits.py`, `test_majority_of_intact_members_resumes_by_itself` in `tests/store/test_start_gate.py`,
and `test_task_outlives_a_longer_outage_of_the_schedulers` in `tests/pilot/test_dispatch.py`. All are expected to fail.
