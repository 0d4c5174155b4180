# A `--once` request was `granted` although its command never started

- **Found by** an independent test of the core, which paused the init of the first node across the deadline.
- **Cause.** The other nodes run no command but report a start, and any started rank made the request `granted`.
- **Fix.** Only the first rank decides the status of such a request, and its start is stored for the next leader.
- **Tests.** `tests/reproductions/faults/once_request_granted_without_start.py`, `tests/scheduler/test_once_status.py`.
