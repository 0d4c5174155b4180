# An `Executor` with many arguments needed a writable directory

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Since `ebbcec7`, the constructor raised `PermissionError` with 2,000 file names in `sys.argv`.
- **Cause:** A `sys.argv` above 16 KiB became a payload file.
- **Fix:** It is compressed, and stays in the variable up to 64 KiB of Base64. Omitting it instead would let a module
  compute with default options again.
- **Cost:** A larger one still needs a writable `payload_directory`, and each batch stores up to 64 KiB.
- **Tests:** `tests/reproductions/clients/many_arguments_need_writable_directory.py`,
  `tests/functions/test_call_state.py`.
