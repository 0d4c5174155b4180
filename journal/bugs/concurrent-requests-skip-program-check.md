# Concurrent requests skipped the program check

- **Found by** an independent test of recent fixes.
- **Symptom.** Of 12 concurrent requests for a misspelled program, 8 were granted and killed tasks.
- **Cause.** An agent dropped a query while 4 lookups were open.
- **Fix.** It queues up to 256 queries, each for 2 s.
- **Cost.** A request still passes if no node answers within 0.25 s, which a large burst on busy nodes can cause.
- **Tests.** `tests/reproductions/scheduler/concurrent_requests_skip_program_check.py`, `tests/agent/test_program_queries.py`.
