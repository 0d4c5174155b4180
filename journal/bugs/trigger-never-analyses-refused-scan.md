# The trigger never analyses a refused scan

**Found by.** An independent test of everyday use.

**Symptom.** A second call repeated three old refusals on an idle cluster, and scan 7.1 collided with the retries of
scan 7.

**Cause.** A replayed refusal counted as a try, and the ids of retries were valid names of scans.

**Fix.** A replayed refusal only advances the id, so a repeated trigger also reaches a grant at any later id. Retries
are `SCAN.retryN`, and a scan with such a name is refused.

**Tests.** `tests/reproductions/usage/trigger_never_analyses_refused_scan.py`.
