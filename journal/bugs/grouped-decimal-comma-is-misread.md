# Grouped numbers in a CSV file were misread

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `1 234,5`, `1'234.5` and `1.234.567` reached the program.
- **Cause:** The check knew only three thousands separators.
- **Fix:** It refuses any space, an apostrophe and repeated points as such, except in an IP address.
- **Tests:** `tests/reproductions/usage/grouped_decimal_comma_is_misread.py`, `tests/client/test_task_template.py`.
