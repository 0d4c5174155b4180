# `--after 1` fails on a cluster of 0.4.0 with "Method Not Allowed"

**Found by.** An independent test, as a lead.

**Symptom.** `task submit --after 1` printed only `POST /v1/pilots/p/tasks/keys: Method Not Allowed`.

**Cause.** The command asks whether `1` is also a key. A pilot of 0.4.0 lacks that route, and matches its path with `GET .../{id}`.

**Fix.** For status 405, the client's error names the order of an upgrade, which is daemons first. The command still fails, because
without the check a task could depend on the wrong tasks.

**Cost.** None.

**Test.** `test_call_that_an_older_cluster_lacks_names_the_upgrade` in `tests/client/test_failover.py`.
