# PSI/J changed CRLF in arguments and variables

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Each CR before an LF was lost, and a variable such as `UID` or `a.b` failed the job.
- **Cause:** They pass through a bash script, whose line ends the submission normalizes.
- **Fix:** The script has each CR as an escape sequence, and `env` sets the names that bash cannot.
- **Cost:** None.
- **Tests:** `test_arguments_and_variables_keep_their_bytes_and_names`.
