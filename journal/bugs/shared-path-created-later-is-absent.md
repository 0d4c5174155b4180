# An entry of `shared_paths` that is created later stays absent

**Found by.** An independent test of the clients.

**Symptom.** A task did not find an entry that the machine had got after the grant's start.

**Cause.** The init mounted `shared_paths` once.

**Fix.** It mounts or refreshes them at each command's start.

**Tests.** `tests/reproductions/access/shared_path_created_later_is_absent.py`.
