# An interrupted command printed no JSON

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Exit code 130 and no output.
- **Cause:** Typer turned Ctrl-C into an exit code before the program's handlers.
- **Fix:** Every command prints the error `interrupted`.
- **Tests:** `tests/reproductions/usage/interrupted_command_prints_no_json.py`.
