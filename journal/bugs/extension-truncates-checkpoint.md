# An extension truncates a helper's checkpoint

**Found by.** An independent attempt to break the fixes of runs and notices.

**Symptom.** A request succeeded with 2 of 6 parts of its checkpoint.

**Cause.** Since `b5ae0c3`, an extension ended the wait for the processes that had handled the notice.

**Fix.** That change is undone.

**Cost.** [The bug that it fixed](exit-after-notice-keeps-nodes.md) is open again.

**Test.** `tests/reproductions/runs/extension_truncates_checkpoint.py`.
