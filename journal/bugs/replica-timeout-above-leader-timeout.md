# `replica_timeout_s` above `leader_timeout_s` was accepted

- **Found by** a comparison of the manual with the code.
- **Cause.** The table of related timeouts lacked the pair.
- **Fix.** It is an error.
- **Test.** `tests/store/test_election_timeouts.py`.
