# Remainders of earlier fixes (open)

Each was found by a reading of the code, and has a test that is expected to fail. No fix was tried.

| Bug | Cause | Test |
| --- | --- | --- |
| A purge leaves the output of a lost attempt of 0.4.0 | Its outcome names no files | `tests/pilot/test_publisher.py` |
| The [check of a program](program-check-trusts-client.md) misses a shared library | It does not run the loader | `tests/agent/test_program_lookup.py` |
