# The promise check had never passed on the last source

- **Found by** a reading of the journal.
- **Cause.** It requires that some attempt runs into the notice before a loan's end, and left it to chance which pilot borrows.
- **Fix.** After the faults, the idle cluster lends nodes to the pilot with the long notice. The workload, the faults and the checks before that are
  unchanged. That notice is judged without a fault; under faults it is still judged only when chance provides one.

This is every run. Each had 4 cores of a shared machine, at load averages of 15 to 1,000.

| Test and seed | Source | Result |
| --- | --- | --- |
| `promises_hold`, 3384103134 | `0a7aee8` | **Failed** `check_output_loss`: a complete log had the error "copy was still in progress". The fault that stops the agent's children had stopped the copier, so the error was true, and the check now accepts it in that fault. Without its exemptions, the check also finds one refusal in a clock step in this record |
| `promises_hold`, 3384103134 | `b389550` with the changes of `f419add` | **Failed, and open:** the asyncio client answered `unavailable` 0.11 and 0.07 s after deadlines of 1.8 and 1.5 s. The commands' heartbeats show no stall then. In 8 trials against stopped schedulers it returned at most 17 ms after its own timeout, in time. Not traced |
| `promises_hold`, 1349589802 | `8ad1921` | **Failed** `check_extensions`: two ranks ran 6.87 s of 7 s from their spawn, but Perl needed 1.9 s to load. That check now counts from the spawn, as the one for walltimes does. No loan's notice was covered either |
| `promises_hold`, 1349589802 | `4891ed3` | Passed, with 31,350 tasks, 272 requests and 171 faults |
| `contended_load`, 1543453276 | `8493048` | **Failed** for the new test's own set-up: the reservation's user could not write the record |
| `contended_load`, 1543453276 | `9519786` with that corrected | Passed: an urgent command followed all 361 judged kills |

In the passing run, the two judged notices of loans came from chance. The added phase got no loan, because the pilot's leftover tasks made it grow to
its maximum first. They are now cancelled before its start. That phase alone then gave 4 notices on 40 nodes; the whole test has not run with it.

`three_failures` was not run: its 1,000 nodes are fixed in the test, and 60 were available.

A separate review found that `check_extensions` kept its tolerance of 1.5 s, which includes the spawn, when it began to count
from the spawn. It has its original condition again, with one exception: a rank that ran until 0.25 s before its promised end,
as those two did. A new corruption, which the looser check missed, shows the difference.
