# A user without an account quarantines dedicated nodes

**Found by.** An independent test of the operator's tools.

**Symptom.** After such a user's job, a node stayed quarantined for as long as any process had a user id without a name.

**Cause.** The agent permitted logins before it knew the owner's id. After a failed lookup, it could not rule out that
such a process was a login.

**Fix.** Logins are permitted only once the id is known and stored, and the lookup is repeated every second until then.
The former check remains for an owner that an agent of 0.4.0 recorded.

**Cost.** The owner's logins wait for the lookup.

**Rejected.** Ignoring processes that are older than the grant: a container that starts during the grant would still
quarantine the node.

**Tests.** `tests/reproductions/access/missing_account_quarantines_nodes.py`.
