# Beside Slurm, a request with `--start-after 1h` kills tasks at once

**Found by.** An independent test of the bridge.

**Symptom.** All four are killed after about 16 s, and start again on the same nodes 4 s later.

**Cause.** scheduler/batch_pool/guarantees.py asks for the nodes without the request's earliest start, so the bridge preempts at once, and pool.py
ends the grace a quarter of the window later.

**Open.** No fix has been tried. `tests/reproductions/bridge/announced_request_kills_tasks_early.py` has the steps, and is expected to fail.
