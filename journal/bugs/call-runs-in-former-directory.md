# An Executor call ran in the caller's former directory

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After `os.chdir`, a call read the file of the directory in which the executor was created.
- **Cause:** The constructor resolved the default `working_directory` once.
- **Fix:** `submit` resolves it, and a batch ends where it changes. Parsl's executor keeps the directory of
  `parsl.load`, because Parsl submits an app at an arbitrary time after its call.
- **Cost:** Each directory needs its own workers, and the nodes must see it.
- **Tests:** `tests/reproductions/clients/call_runs_in_former_directory.py`, `tests/functions/test_executor.py`.
