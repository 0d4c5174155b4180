# An earlier cluster's failed attempt is published as a new task's result

- **Found by** an independent test of recent fixes.
- **Symptom.** With a node that lacked the mount, the task succeeded, and its result had the partial file of an attempt with exit code 3.
- **Cause.** The marker's name had only the epoch, which a new cluster repeats, and a failed attempt's marker stays.
- **Fix.** The pilot names the marker after its queue id and the epoch, and the outcome carries that name.
- **Cost.** That name in the logged outcome of each attempt with a result directory.
- **Test.** `tests/reproductions/tasks/former_cluster_attempt_published.py`.
