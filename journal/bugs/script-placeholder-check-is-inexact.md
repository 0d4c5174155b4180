# Script placeholder check is inexact

- **Found by:** an independent test of 0.4.0.
- **How it showed:** The check for a placeholder in a shell's script misses common options, and refuses a program's own `-c`.
- **Cause:** The argument after any `-c` counted as the script.
- **Fix:** The options of a shell and of Python are parsed up to the first operand.
- **Cost:** None.
- **Tests:** `tests/reproductions/usage/script_placeholder_check_is_inexact.py`, `tests/api/test_security.py`.
