# One user's long polls block the dashboard

**Found by.** An independent test of access and overload.

**Symptom.** Every other user's dashboard got status 503.

**Cause.** The gateway forwarded all calls through one pool of 100 connections.

**Fix.** Each user has 100 of 2,000 connections.

**Tests.** `tests/reproductions/access/long_polls_block_dashboard.py`.
