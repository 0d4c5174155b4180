# A control character in an array's limit ends the term

**Found by.** An independent test that sent about 2,500 bodies with one extreme value each. No other ended a term.

**Symptom.** Any user's job with the array `1-2%\x1f1` made the leader discard its ledger.

**Cause.** The limit was validated after `str.strip`, which removes that character, and converted without it. `int` raised `ValueError`.

**Fix.** The validated text is converted.

**Test.** `test_release_of_an_array_parses_only_its_limit` in `tests/scheduler/test_dependencies.py`.
