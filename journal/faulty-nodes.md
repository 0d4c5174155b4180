# Telling a node's faults from a task's

## The problem

With one broken node of 8, 158 to 186 of 200 tasks failed despite `--retries 3`. A node that fails each attempt at once
always has free slots, so it gets most tasks, and a failed task is the first in the queue, so it gets their retries too.
A failure of the account lookup for 3 s failed 1,994 of 2,000 tasks, because each failed start was an exit code 127.

The pilot sees only exit codes. A bad input, a bad program and a bad node look the same in one outcome.

## Options

The figures come from the pilot's state machine on virtual time (`tests/pilot/harness.py`), with 8 nodes of 2 slots. Each
rule was switched on by itself. A cell has the failed tasks and the nodes that were given up.

| Rule | 1 broken node, 200 tasks of 10 s, `retries=3` | The same, no retries | 3 broken nodes, `retries=1` | 200 tasks that always fail | 1,000 tasks, of which 471 fail at random |
| --- | --- | --- | --- | --- | --- |
| None, as in 0.3.1 | 122, 0 | 172, 0 | 180, 0 | 200, 0 | 471, 0 |
| A retry prefers another node | 0, 0 | 172, 0 | 0, 0 | 200, 0 | 471, 0 |
| Throttle a node with an improbable streak | 1, 0 | 13, 0 | 12, 0 | 200, 0 | 471, 0 |
| Give up a node after 3 failures in a row | 0, 1 | 4, 1 | 0, 3 | **all 8 nodes** | **all 8 nodes** |
| Chosen: the first two, and giving up after confirmed failures | 0, 1 | 13, 1 | 0, 3 | 200, 0 | 471, 0 |

The plain count is the best on a broken node and a disaster on a bad program. Preferring another node does nothing under
the default of no retries. The throttle did not lengthen the two runs without a broken node (3 s and 79 s).

## The design

- **Outcomes are compared for one program**: the executable, an interpreter's script, and the resources. Otherwise
  100 tasks of `false` on the only free node look like a broken node beside a long, healthy task of another kind.
- **The throttle needs no success.** With tasks of an hour, the first success comes after a broken node has failed the
  whole queue. It is enough that at most half of the nodes that run the program are failing.
- **The verdict needs alternation.** A failure counts once an attempt that started after the previous counted failure has
  succeeded elsewhere. A run of bad inputs gives no such pairs, because later tasks fail on the other nodes too.
- **Both thresholds follow the program's own failure rate**, taken from streaks that a success has ended. At a rate of 50%,
  three failures in a row happen on a sound node all the time.
- **The scheduler does not trust the verdict**, because it comes from a user's programs. A report expires after
  `fault_exclusion_s`, and one user excludes at most 5% of the nodes.

The cost: while a run of bad inputs reaches the only free node, that node is slow until another node takes such tasks too.
And without retries a broken node still fails the tasks that probe it, 13 above, because a task's exit code is its result.

## Starts that the node fails

They use no retry, and the node's starts back off. The first idea was a limit of 20 such attempts for each task, as for lost
nodes. It fails tasks in a short outage: the task at the head of the queue gets every node's probe, and reaches 20 in
seconds. So the task backs off too, and 20 attempts then span about 12 minutes.

That was wrong for a missing working directory. It can be a lost mount, but it is usually a typing error, which 0.3.1
reported at once. As a fault of all starts it would also have throttled every other program. It now counts against the
program, and the task fails after 6 attempts in about 8 s.

## A stalled connection

TCP keepalive does not notice a peer that acknowledges bytes and delivers none. The pilot released such a node as
unreachable, got it back, and reused the connection that it keeps open for regrowth. It now replaces a connection on which
a question has had no answer for half of `node_timeout_s`. That clock is separate from the one for releasing a node, which
stands still without a scheduler: during an outage the pilot alone renews the node lease, so a stall would kill the tasks.

An unreachable node is not reported as faulty. Urgent requests do not use the pilot's route to it, and a partition would
take nodes from them for minutes.

## A task that is longer than every holder job

Waiting with a reason would keep such tasks at the head of the queue, and `task wait` would never return, so the task
fails. A count of all reclaims would fail tasks that are merely unlucky. An attempt counts only if it reported no
checkpoint and ran from the start to the end of a holder that was as long as any. A task that exits by itself after the
signal gets 20 instead of 3, because programs written for 0.3.1 save their work there without reporting it.
