# A revoked token finishes an open call

**Found by.** An independent test of administration.

**Symptom.** The holder of a token sent the headers of three calls, and their bodies 15 s after the token's revocation. They created
an admin token, an urgent request and a task.

**Cause.** A call was authenticated when its headers arrived, and a body had no timeout. A client can prolong three more waits:
for admission, for its turn among urgent requests, and for a long poll with the same `call_id`.

**Fix.** Every server checks the token again after the body and the `call_id`'s lock. A front end also checks the tokens of its calls
that wait in the replica, once a second, and the replica tests that verdict just before the operation and after the wait for a turn.
A body has 60 s, and 4 s for each MiB. It costs one more hash and lookup for each call.

The replica could have checked the token itself. That suspends, and a request must enter the ledger in the iteration in which it gets its turn.
A call that has taken effect still gets its answer.

**Tests.** `test_token_that_is_revoked_before_the_body_arrives_changes_nothing` and `test_withheld_body_times_out` in `tests/api/test_server.py`,
and those with "revoked" in `tests/api/test_admission.py` and `tests/api/test_urgent_routes.py`.
