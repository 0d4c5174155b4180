# Old tokens are unlimited

- **Found by:** a reading of the journal.
- **How it shows:** a token from before 0.4.0 never expires, and an `urgent` one from before 0.3.0 has no default quota.
- **Cause:** the fields that those records lack default to no limit.
- **Fix:** a server reads such a record with the defaults: a year from its creation, and the default quota.
- **Cost:** a site that relies on the missing limit must create a token with explicit ones.
- **Tests:** `test_token_of_an_earlier_release_is_limited` in `tests/api/test_security.py`. Two tests that expected no limit were changed or removed.
