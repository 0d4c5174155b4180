# A rotation locks out running clients

**Found by.** An independent test of the operator's tools.

**Symptom.** After the stage `issue`, each call of an open `Client` was `unavailable`, although its `ca_file` had been
replaced.

**Cause.** The client read the file once.

**Fix.** Both clients read it again after a certificate fails its verification.

**Cost.** A running client trusts the former authority too, until it is created again.

**Test.** `tests/reproductions/operations/rotation_locks_out_running_client.py`.
