# The SDK's JSON changed values of a `TaskSpec`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `array=[]` ran one task without an index, `bytes` arrived as Base64, and `time_limit_s=nan` meant no
  limit. An empty `result_directory` meant the working directory.
- **Cause:** A struct's constructor validates nothing, and the JSON of each value is valid for the pilot.
- **Fix:** The client validates each `TaskSpec`, and refuses those values. An infinite duration still means none.
- **Cost:** One conversion for each entry. Still open: `array=()` is the field's public default, and `[]` is its JSON,
  so refusing them would break callers that pass the default.
- **Tests:** `tests/reproductions/clients/empty_array_runs_one_task.py`,
  `tests/reproductions/clients/bytes_argument_becomes_base64.py`, `tests/client/test_task_values.py`.
