# A pilot that had lost an archived file could be neither stopped nor deleted

- **Found by** an independent test of the operator's tools, which saw its restarts after a restore without one segment.
- **Symptom.** Its process exited once a second, clients' errors listed only closed connections, and after `pilot stop` it stayed `stopping`, so `pilot delete --force` was refused.
- **Cause.** Only a process that has recovered the queue ends a stop.
- **Fix.** `--force` also deletes a pilot that is still `stopping` after its notice, `node_lease_s` and `lease_margin_s`, when no attempt can run. A process that cannot recover its queue answers with the cause for 2 s before it exits.
- **Cost.** Its move to another service host takes 2 s longer. A call that ends between two processes may still lack the cause. The other tasks of such a queue stay unreadable until the file is back.
- **Tests.** `tests/reproductions/operations/unreadable_pilot_cannot_be_deleted.py`, `tests/scheduler/test_pilot_lifetime.py`.
