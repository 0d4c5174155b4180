# `local up` deleted a user's `data` and `output`

**Found by** an independent test of the operator's tools. A first `local up` failed on a misspelt setting, the user created both directories in the state directory, and the next `local up` deleted them.

**Cause.** The failed start left `cluster.json`, and with that file every entry of a known name counted as the cluster's.

**Fix.** After a failed start has cleaned up, the next one refuses such entries as it does in a new directory, and deletes only its daemons' files in `logs`. A first start that
SIGKILL ended leaves its own directories, and those are still replaced. There is no cost.

**Test.** `operations/local_up_deletes_user_directories`.
