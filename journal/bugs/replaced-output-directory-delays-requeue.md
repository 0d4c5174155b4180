# A replaced output_directory delayed a dead node's tasks

- **Found by** an independent test of the operator's tools.
- **Symptom.** The tasks waited for `outage_limit_s`, and no node had a permit for an outage of the head machines.
- **Cause.** A pilot created its directory of permits once for each process.
- **Fix.** It checks the directory every 10 s while it has nodes, and creates it again. The directory appears by one rename, with all
  revocations of this process, so that no node whose lease is counted down gets its permit back.
- **Tests.** `tests/pilot/test_lease_permits.py`.
