# A stopped pilot's notice outlasted the grace of `node drain`

- **Found by** an independent test of access and administration. With `--notice 2h`, the node stayed `draining`.
- **Cause.** A drain's grace applied only to nodes that a pilot still owned.
- **Fix.** A drain moves the SIGKILL of a notice that has begun, and a stop after a drain keeps the drain's time.
- **Cost.** A grace below 2 s also shortens the time from SIGTERM to SIGKILL of a run that was just cancelled.
- **Tests.** `tests/reproductions/access/stopped_pilot_outlasts_drain_grace.py`, and `tests/scheduler/test_notices.py` for the other order.
