# A cancelled job's reclaim kills tasks that have had their signal (open)

- **Found by** an independent test of the scheduler. With `--notice 60s`, tasks got the signal at once, the job was cancelled 2 s later, and SIGKILL came 25 s after that.
- **Cause.** A notice as long as the grace begins with the reclaim, and a node that is fenced cannot go back to its owner.
- **Why it stays.** Three promises meet here: the notice, that a cancelled job's reclaim kills nothing, and that no attempt that ends after a signal gives a result. An independent reading found that withdrawing the SIGKILL would keep all three as written, so this is a trade-off. No code was tried, because each option loses more work or gives a false result.

| Option | Result |
| --- | --- |
| Send the signal later | It cuts the notice, and a later cancellation meets the same case |
| Withdraw the SIGKILL | The attempt runs to its end and is then queued again, which loses all work after its checkpoint |
| Also accept its result | A task that cleans up after the signal and exits with 0 succeeds with partial output |

- **Test.** `tests/reproductions/scheduler/cancelled_job_kills_tasks_with_notice.py`, which is expected to fail.
