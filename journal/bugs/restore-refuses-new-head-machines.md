# A restore refused head machines with new names

- **Found by** an independent test of the operator's tools.
- **Symptom.** Mounted directories were reported as not mounted. Release 0.4.0 did not have this bug.
- **Cause.** The restore required the markers of most configured schedulers, which start only afterwards.
- **Fix.** The key `marked-site` has the schedulers' names, and a restore also accepts the markers of most of those.
- **Cost.** None. No release has written that key.
- **Tests.** `tests/reproductions/operations/restore_refuses_new_head_machines.py`.
