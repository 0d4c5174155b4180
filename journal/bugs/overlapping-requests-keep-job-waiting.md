# Overlapping urgent requests keep a queued job waiting (open)

- **Found by** the fault harness.
- **Cause.** A feasible urgent request precedes the queue, so a job that needs its nodes never finds all of them free.
- **Why it stays.** Three promises leave no general fix: every feasible request is granted, a request takes no node of a running job, and a command runs for its whole walltime. Let a job need every node, and let each request's deadline precede the end of the previous request. Then some request holds a node at every moment, unless one is refused or cut short.
- **Ruled out by reading.** The planner could delay a request if the running requests and then the whole job end before its deadline. That helps only jobs shorter than a deadline, typically two minutes, and costs the request that time.
- **Test.** `tests/scheduler/test_queue_order.py`, marked as expected to fail.
