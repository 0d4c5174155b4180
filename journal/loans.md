# Loans: the return time, its margin, and the race

## Which time a loan gets

First version: the reservation's due time. The tests with a node cut off, and with all schedulers restarted,
showed the flaw. One missing node moved the plan from 20 s to a pilot's 12-hour walltime, the loans were
extended to that, and, being firm, they stayed when the node came back.

| Option | Verdict |
| --- | --- |
| Cap every loan's length and extend it in steps | Not built: tasks longer than the cap never fit, and the delay is only bounded |
| Reserve quarantined nodes as if they were free | Not built: a dead node would hold up the job while backfill takes the others |
| Plan with usable nodes, but lend only until the time that holds if recently quarantined nodes rejoin | Chosen |

The same flaw let a new leader backfill a long job while nodes had not reported yet. It now plans nothing around
them for `node_timeout_s`.

## The margin

`benchmarks/loans.py` failed its gate once with a margin of 1 s: 13 of 120 loaned nodes still held their lock
at the return time, and one task ran twice. Several 1,000-node clusters shared the machine, at a load average
of 250 to 650. The logs were lost with the temporary cluster, so the cause is inferred: the kernel timer is a
bound with a tail, and the processes got no CPU to exit. The repeated task fits a reclaim for the delayed job,
which the checker does not know of. A rerun at a lower load, with 2.5 s tasks, passed at 93.0%.

The default margin is now 2 s. With it, 200 nodes and 6 s tasks gave 94.3%, at a load average of 100 to 300.
That does not show that 2 s suffices under the first run's load.

## The race

With delays drawn from 0 to 6 ms on both sides, the pilot won 9,812 of 10,000 races: an urgent request needs
two more round trips, so few races were close. The delay now follows the winner (10% up or down after each
race), and the next 10,000 split 5,008 to 4,992. Neither run had a violation.

## Urgent walltimes

An independent check found that a 4 s urgent command with a walltime of 2 h, on one reserved node, moved a job's
plan by 2 h, and that the loans made meanwhile held it there. No promise was broken, but the job waited for nothing.

| Option | The job's delay after a 4 s command | Verdict |
| --- | --- | --- |
| Lend until the walltime | 2 h | The first version |
| Make no loan while an urgent command holds a reserved node | 0 | Not built: a scan of several hours would idle all other reserved nodes |
| Loans of a fixed short length, extended in steps | At most that length | Not built: longer tasks never fit |
| Assume that the command runs as long again as it has, and at least 60 s | At most 56 s | Chosen |

The estimate grows in steps of 25%, so a command of 12 h costs 33 extensions, and the remaining loan is always
between 1 and 1.5 times the command's age. Tasks of two minutes fit once the command has run for two minutes. The
planned start still uses the walltime, because it is a promise.
