# A call's subprocess imports the workflow's packages

**Found by.** An independent test of the clients.

**Symptom.** A program of another virtual environment imported the workflow's version of a package.

**Cause.** The worker kept the caller's whole `sys.path` in `PYTHONPATH`.

**Fix.** The workers of `Executor` and `NodeleaseCluster` restore the caller's `PYTHONPATH` once they have started.
Parsl's own worker cannot, so `NodeleaseProvider` passes only the directories that are not the interpreter's libraries;
its subprocesses still see the script's directory. `test_executor.py` deleted `PYTHONPATH` to show that the environment
is restored, and now deletes another variable.

**Tests.** `tests/reproductions/clients/module_path_leaks_into_subprocesses.py`.
