# A broken entry of PATH rejects a request

- **Found by:** An independent test of the program check.
- **Symptom:** With a looping symbolic link at the start of `PATH`, a request for `true` exits with 2, while a job with the same
  `PATH` succeeds. By the code, `ESTALE` and `EIO` have the same effect.
- **Cause:** `explain_missing_program` skips an entry only for `ENOENT`, `ENOTDIR` and `EACCES`. Any other error fails the lookup.
- **Fix:** None yet. The lookup should go on, and raise the error only if no later entry has the program. `--no-program-check` avoids it.
- **Test:** `test_lookup_skips_a_path_entry_that_gives_an_error` in `tests/agent/test_program_lookup.py`, an expected failure.
