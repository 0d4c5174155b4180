# The CSV export alters negative numbers

**Found by.** An independent test of everyday use.

**Symptom.** `-1.5 2.5` and `-inf` got an apostrophe, so readers dropped the negative results.

**Cause.** The guard against formulas exempted only a cell with exactly one number.

**Fix.** It exempts a cell that has only numbers and separators, which can call no function.

**Tests.** `tests/reproductions/usage/csv_export_alters_numbers.py`.
