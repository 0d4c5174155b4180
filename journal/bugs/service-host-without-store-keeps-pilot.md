# A pilot stayed on a service host that was cut off from the store

- **Found by** an independent test of the core.
- **Symptom.** It kept its lease and its nodes, and ran no task.
- **Cause.** A renewal does not depend on a commit.
- **Fix.** The process reads a key twice in each `pilot_lease_s`. If that times out after `pilot_lease_s` while one leader stays, it stops renewing until a read succeeds, so the leader replaces it on another host. An exit was rejected: in an outage of the whole store, it would end the renewals of the node leases.
- **Cost.** One read of the store for each pilot process in 5 s. The move takes up to 25 s. With a single service host, the process is replaced that often while the fault lasts.
- **Failed attempt.** A read only during a slow commit missed the fault, because a submission already fails at its read of the store's usage.
- **Tests.** `tests/reproductions/faults/service_host_without_store_keeps_pilot.py`, `tests/pilot/test_store_access.py`.
