# The renewals of a user's programs used up that user's logins

An independent test of the operator's tools kept 100 clients beyond half of one login. `nodelease login` was then refused for 13 hours, also after each login had been revoked.

Each session created its own token, and revoked logins counted towards the limit. A renewal is now saved beside the login, where the user's other programs take it, and
revoked logins do not count. `nodelease login` deletes that file, so a revoked renewal is not reused after it.

A renewal costs a read and a write in the state directory, each within a part of its timeout. Programs that renew in the same milliseconds, or cannot write there, still get a token each.

Tests: `test_programs_share_one_renewal_until_the_next_login` and `test_logins_are_limited_and_deleted_after_their_expiry` in `tests/administration/test_login.py`.
