# Which known issues are limits

Release 0.5.0 listed 102 known issues, and an analysis of their causes called 24 of them inherent. A list that mixes limits with
bugs hides the bugs, but calling a bug a limit weakens a promise. So each was checked against the code, with two questions.
Does every fix break a promise of a higher rank, or need knowledge that no process can have? And is the user's answer true meanwhile?
A limit moved beside its guarantee, and its expected failure became a passing test of the limit and of that answer.

Of the 24, 17 are limits, 3 were fixed, and 4 remain known issues.

## Limits

| Limit | Why no change removes it | The true answer, and its test |
| --- | --- | --- |
| A rank on a node that is cut off runs beside its replacement | The node cannot tell a partition from an outage of the schedulers, which must kill no run. Waiting for proof would end restarts, because a dead node gives none | The node keeps its owner until it is proven empty, and the two ranks have different restart counts. `scheduler/test_supervision.py` |
| An outage longer than `outage_limit_s` kills tasks | A pilot cannot tell an outage from a partition, after which the leader gives its tasks to another process. Two attempts must never overlap, so one side needs a timeout | The attempt is `lost`, and the task gets one result. `pilot/test_dispatch.py` |
| A refusal beside a silent node is not immediate | Its count [would include that node](bugs/immediate-refusal-counts-silent-node.md) | It omits the node, and says so. `scheduler/test_design_limits.py` |
| A task starts after `task cancel` has returned | The cancellation can be the late message. Waiting for the node would make the call hang on a silent one | The task is `running` until it is dead. `pilot/test_dispatch.py`, `agent/test_starts.py` |
| A late reclaim shortens the notice | A notice that counts from the arrival would move the handoff past the deadline or the planned start | The handoff is on time, and the task is queued again. `agent/test_kill_times.py` |
| A waiting request is refused before its deadline | The refusal must be committed and delivered by the deadline. The 3 s are a choice, but no margin is 0 | `refused` is final, and the request gets no node later. `scheduler/test_deadline_margins.py` |
| A power loss repeats a finished attempt | An exit and a write are not atomic, and [a sync would keep a success without its files](bugs/power-loss-repeats-finished-attempt.md) | A torn outcome fails its checksum, so it is repeated and never misread. `agent/test_spool.py` |
| `attempt_count` can be too high | The pilot and the node were the only witnesses. A commit before each launch would narrow the doubt to launches in transit, and delay every start | It is never too low, exceeds by one, and uses no retry. `pilot/test_attempt_count.py` |
| Open requests are refused after an outage of all daemons | Only a wall clock then knows the downtime, and a wrong one would start a command late | The refusal names that cause. `cluster/test_wall_clock.py` |
| A command starts late if agent and init stall after the last check | No system call starts a process only before a deadline | The rank is reported as started. `agent/test_rank_exits.py` |
| A refused request has killed tasks | A node shows that it cannot be emptied only when it is emptied. Doing that one node at a time only lowers the loss, and misses deadlines | It counts the emptied nodes, which return to their pilot. `scheduler/test_design_limits.py` |
| A reservation is not kept after more failures than the headroom | The only other nodes belong to jobs and loans, which nothing may shorten | The refusal has the count, and the job runs on. The same file |
| A process that survives SIGKILL delays the handoff | The node would have processes of two owners | Another node is taken, or the request is refused. The same file |
| Overlapping requests keep a job waiting | The job could start only if a feasible request were refused | It stays `queued`, and starts when they end. `scheduler/test_queue_order.py` |
| Without `retries`, the tasks that reveal a broken node fail | One exit code does not tell the node's fault from the task's, and the user has asked for no second attempt | Exactly the tasks that failed are `failed`, and the node is excluded. `pilot/test_node_faults.py` |
| A repeated Parsl app appends to its `stdout` again | Parsl's own retry does the same | Mode `"w"` has only the last attempt. `peers/test_parsl.py` |
| An import sets its variables again in a worker | So does a spawned process pool | The manual says so. `functions/test_caller_variables.py` |

## Fixed

- **An abandoned `ZipFile`** corrupted a later archive. That ended with [the rule for a call's files](call-files.md).
- **An urgent script that had exited with 0 was `failed`** after an outage of `slurmctld`. The analysis said that Slurm decides. But the bridge can
  [prove the order](bugs/slurm-finished-script-times-out-after-outage.md) of the exit and the timeout.
- **Lost work included the downtime** if the leader changed twice before the pilot reported again. The analysis said that the only witness had died,
  but the first leader knew when the outage began, and did not store it. Storing the time of every report would cost a write a second for each pilot,
  and storing it at every election would enlarge each failover's first commit. So the time is stored when a process is replaced, which writes the record anyway, and for
  pilots that have been silent for three renewal intervals at an election. The first report removes it. `scheduler/test_pilot_lifetime.py` had an error of 5 s and of 20 s
  without that. The figure remains an estimate, because the work after the last report has no witness.

## Not shown to be inherent

| Issue | What could remove or narrow it |
| --- | --- |
| Tasks die if all schedulers and their pilot are down together | A third party that both sides consult. It has been [fixed](head-outages.md) that way |
| A request is `granted` while ranks are `starting` | All or none by a deadline is impossible, since the last message can be lost. But the answer could wait for each rank that is not lost. Meanwhile it lists each rank, and such a run fails, as `cluster/test_urgent_answer.py` shows |
| A restarted store member waits for a lost one | It cannot tell that its disk is not an old one, and only the lost member may have the latest writes. It has since been [shown to be a limit](store-start-gate.md#two-members-after-a-power-cut) |
| Slurm rounds a script's walltime to minutes | The wrapper could end the script itself |

## The other entries

Each was checked for a loss of data or a false answer.

- **`pkill -s 0` in a task** signals the same user's other tasks, whose results then show that signal, as after `kill -- -1`. A fix needs
  [a process for each start](bugs/tasks-share-a-session.md).
- **A last attempt that waits** is `queued`, and `task show` names the cause.
- **A refusal that "counts too few nodes" on a starved host** counts those that proved to be empty in time, or 0 if the leader ran only after the last
  start. No other node could have been had by the deadline, so the count is true, and the manual now defines it.
- **A start just after `unavailable`, and a flood of handshakes,** are in [bursts-and-overload.md](bursts-and-overload.md#limits).
- **The output of attempts that 0.4.0 recorded as lost** is kept too long, and nothing is lost.
- Dropped as single failures of a test: an answer of `AsyncClient` that was 0.1 s late, and a failure of the Snakemake test. The slow rejoin before
  Linux 6.15 is in the store's page.

## The issues without a test before 0.6.0

| Issue | Finding | Result |
| --- | --- | --- |
| A late loan | [The keeper now watches the memory](bugs/heavy-tasks-outlast-loan.md). A killed process still needs a core to exit | Fixed, and a limit |
| A world ends late if the failed rank's node dies before its report | Nobody else has seen the exit, so the others cannot tell it from a silent node. The simulator's `world_end` still demands 2 s there, which one fresh seed has failed | A limit |
| Each node gets the whole node list | `NODELEASE_NODELIST` and the host file name every node, and the list is [already compressed](large-steps.md) | A cost, in the manual |
| The memory of etcd and of followers | [No unbounded structure was found](bugs/soak-stops-and-memory-grows.md), apart from 10 bytes for each run | Not reproduced |
| Dask's `P2PConsistencyError` | It needs no nodelease. With distributed 2027.1.0 alone, two of four workers left during each `rechunk`. After `close_gracefully`, 35 of 181 runs raised it. After `close`, 3 of 131 did, and one had no result after 30 s. With `method="tasks"`, all 248 were right. That method is not made the default, because its graph grows faster | Dask's bug, in the manual |
| A late `AsyncClient` | [A starved process](gray-fault-latency.md#a-late-asyncclient) cannot answer | A limit |
| An agent stops before its rank's start | A replacement needs a time before the deadline after which the first rank cannot start, and grants whose nodes can change | An expected failure |
| Gray faults of the leader and of the store | In the simulator a request starts within 0.6 s if the leader is cut from the nodes, 1 s if each call of the store takes 0.3 s, and 5.1 to 5.6 s under both | An expected failure |
| Several pilots overshoot the quota | Dividing the free space by the pilots would refuse one large submission to an empty store. A fix needs a reservation in the store | [Fixed](bugs/several-pilots-overshoot-quota.md) |

## The open bugs of 0.5.0, once more

Each was matched by its subject with a test, a journal entry or a sentence of the manual. The fixes were not reverted for this. The manual was searched for
sentences about losses, repeats and hangs, and each that was found states a limit from above, a contract or a peer's own behavior.

| Bugs | Where they ended |
| --- | --- |
| Guesses about notices, leftovers, temporary files, results, open files, appends and mounts | Contracts: [notice](notice.md), [leftovers](leftover-processes.md), [private directories](private-directories.md), [results](write-once-results.md), [a call's files](call-files.md), [appends](dask-appends.md), [the site's id](site-id-and-generations.md) |
| False successes, failures and statements | Fixed with tests. The 869 repeats were [the gate's error](probe-and-gate.md#869-repeated-tasks-under-starved-model-agents) |
| Gray faults, bursts and the planner's seeds | Fixed with tests. Requests that miss under overlapping faults, even with every rank started, and the long step of a huge grant are known issues |
| Slurm | Fixed with tests. A hung sync before a script and the end of a holder are limits |
| Resources and waiting | Fixed with tests. The shared session and the output of 0.4.0's lost attempts are known issues |
| Temporary files in a tmpfs take memory | The manual lacked it, and now says so |
