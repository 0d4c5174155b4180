# Old tokens are unlimited

- **Found by:** a reading of the journal.
- **How it shows:** a token from before 0.4.0 never expires, and an `urgent` one from before 0.3.0 has no default quota.
- **Cause:** the fields that those records lack default to no limit.
- **Open:** no fix was attempted. An administrator replaces the tokens that `token list` shows with `never` or `unlimited`.
- **Test:** `test_token_of_an_earlier_release_is_limited` in `tests/api/test_security.py`, which is expected to fail.
