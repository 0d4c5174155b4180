# A frozen service host counted as available

**Found by** an independent test of the operator's tools. `status` and `/metrics` kept counting it, so no alert fired.

**Cause.** The views counted connections, while the placement of pilots used the latest reports.

**Fix.** Both use `list_live_hosts`.

**Cost.** A new host counts only from its first report.

**Tests.** `tests/reproductions/operations/metrics_count_frozen_service_host.py`.
