# What happens to the processes that a command leaves

**Problem.** A shell waits neither for `exec > >(tee log)` nor for a monitor in the background. The first holds output, and the
second never ends. 0.4.0 killed both at once, and 19 of 20 successful tasks had no output. 0.5.0 told them apart by their
descriptors, their command lines and how often a pipeline repeated. Six known issues remained: a reader that had closed its
named pipe was killed silently, and a loop with a timestamp in its arguments failed its task.

No observation of finite length tells `(sleep 60; write result) &` from a monitor, so the rule is now a fixed one that a user
can predict. Four were run against 10 scripts:

| Rule | Silent losses | Monitors |
| --- | --- | --- |
| Kill at once, as Slurm and systemd do | 7 | Succeed |
| Wait for the end of the output, as HyperQueue does | 1, a filter after `exec >log 2>&1` | Fail |
| Wait, then fail | 0 | Fail |
| **Wait 10 s, kill all but the readers of pipes, and fail only if one of those outlasts 2 s more** | 1, long work without `wait`, which the `reason` names | Succeed, 10 s late |

Failing every script with a monitor would break more than it saves. A prototype of the chosen rule passed 12 of 14
reproductions. The other two are `echo commands | sh &` and `python - <<EOF &`, which equal a slow `sort` and end with exit
code 74. `while read ...; done < <(tail -f log) &` now does too.

| Choice | Reason |
| --- | --- |
| The wait holds the attempt's resources | At first it held no slot, so that a monitor cost no throughput. The next task then ran beside the previous one's server and [succeeded with its data](bugs/next-task-uses-leftover-server.md). A monitor now costs 10 s of a slot, 8% of a task of two minutes |
| A kill that cuts the wait short leaves no success | At first only a killed reader counted, so [a reclaim changed results](bugs/reclaim-kills-background-work.md). A task with a monitor is now repeated if a reclaim comes in those 10 s. A daemon outside the group is not awaited, so it causes no repeat, and the gate's exact check of repeats stays as it was. A failure keeps its exit code |
| A run gets no warning once all of its main processes have exited | Only the scheduler knows that of other nodes, so it [cancels the warning](bugs/warning-after-exit-interrupts-run.md) |
| A process outside the group is killed at once | It has declared itself a daemon. A step's is not killed before the run ends, because MPI launchers start their daemons that way |
| A step's rank leads a session | A step first waited only for its process group, so a run succeeded without the output of `exec > >(timeout 60 sort >out)`. The session attributes that reader to its rank |
| A step's rank also has a tag | The session missed `exec > >(setsid sort >out)`, with the same loss. The tag is the soft `RLIMIT_LOCKS`, which survives `setsid` and `env -i`; the init attributes by the hard value. A remote shell's tagged daemon counts only if it is a reader itself, because the first rank of an MPI launcher's daemon can read a pipe |
| A reclaim's notice does not shorten a wait that has begun | With 28 tasks that had just left a monitor, a request with a grace of 8 s took 2.3 s instead of 1.1 s on a loaded machine: the pilot's notice. Killing at the signal would save that, and cut short more work that lacks a `wait` |
| Only orphans are killed | If the child of `(timeout 5 gzip part; mv part out) &` died first, its parent would publish a partial file |
| A reader's descendants are spared with it | Killing `tail -f` would let that monitor succeed, but killing the `gzip` of a filter would let the filter exit with a truncated file |
| A process stays a reader once it was seen as one | Otherwise a reclaim would kill a `sort` that has closed its input, and the task would succeed. The group's descriptors are read only at the exit and from the timeout on, so that a loop's brief `read <<<` rarely counts |
| After a notice, only readers are awaited | The attempt is repeated anyway, and the handoff should not wait for a monitor |

**An inspection that fails.** Under a hard limit of 1,024 descriptors and 256 slots, 106 to 175 of 512 `sleep 3` tasks failed
with exit code 74 in 0.5.0, because a check after the exit could not open a file. The opposite error existed too: an unreadable
/proc file counted as a process that had gone, so a filter was killed and its task succeeded. The init now keeps 16 descriptors
free, and refuses a start instead, which uses no retry. An inspection that still fails kills nothing and is repeated. If it
never works, or a reclaim comes first, the processes count as readers. Refusing to start an agent with too low a limit was
rejected, because 0.4.0 ran such nodes.

**Tests.** `tests/agent/test_leftovers.py`, `tests/agent/test_descriptor_limit.py` and `tests/cluster/test_warnings.py`.
