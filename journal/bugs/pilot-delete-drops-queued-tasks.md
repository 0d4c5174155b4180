# `pilot delete` deleted accepted tasks after the loss of a head machine

**Found by** an independent test of the operator's tools. The new leader had the stored, older counts, and deleted 100 queued tasks.

[The same cause and fix](delete-drops-accepted-tasks.md) apply. `pilot show` still has the older counts until the pilot's next process reports.

**Test.** `operations/pilot_delete_drops_queued_tasks`.
