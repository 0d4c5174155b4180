# A cancelled task has a published result

**Found by.** An independent test of the core.

**Symptom.** While the service host lacked the mount, `task publish` and then `task cancel` left a cancelled task with
`DIR/1`.

**Cause.** The client renamed an attempt whose success was not recorded, and the pilot took its own failed rename for
proof that none had happened. The same held after an earlier incarnation's rename.

**Fix.** The client publishes only recorded successes. After a restart, a timeout or a failed sync, a cancellation
applies only once the pilot sees that the attempt is unpublished.

**Cost.** A result waits for the service host's mount. Such a cancellation has exit code 4 until the staging directory
is visible.

**Tests.** `tests/reproductions/tasks/cancelled_task_has_published_result.py` and
`test_successor_without_the_mount_cancels_no_task_that_may_be_published`.
