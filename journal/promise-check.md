# The promise check

The gate and the fault harness were written beside the system, and much was added after they last changed:
snapshots, purges, the spool, reused keepers, allocation deltas, hooks, worker pools, result directories and
the event log. No test on real processes combined those with faults, and the harness injected one fault at a
time. All figures are from real processes on one 32-core machine at a load average of 30 to 350.

## Method

| Option | Verdict |
| --- | --- |
| More variants of the gate's probe and checker | Rejected: a blind spot of the lock method or of the checker would be inherited |
| Heartbeats: each process appends a line every 30 ms, and intervals must not overlap | Chosen. It misses an overlap below 30 ms and a stopped process, which the locks see. It shows when a process was last alive, which they do not, so it can check "nothing runs after the result" and `on_exit` |
| A smaller snapshot threshold, by patching the pilot | Not needed: 3.9 kB of inline output in 45% of the tasks fills 2 MiB in seconds, and each purge takes a snapshot |

A loan is judged only if a listing succeeded in the last 1.5 s before its return time. Otherwise an extension
may have gone unseen.

Two expectations of the checker were wrong. Event sequence numbers have gaps, because submissions draw from
the same counter; it now compares the events that it followed with those that it reads from the archive.
And SIGKILL can cut an append short, so a line has an end marker. The harness found pilots by the prefix of
their name, and could not select nodes while every store member was down.

## Findings

| Finding | Cause | Fix |
| --- | --- | --- |
| Seed 107: a task exited with code 0, was recorded as reclaimed 4 s later, and ran again | The sync of its result directory takes the place of its process, and the disk was stalled. The reclaim's SIGTERM killed the sync. A cancellation or the time limit would have replaced the result too | The sync blocks every signal, and only the close of the containment kills it. That SIGKILL still repeats the task, because its data may not be durable |
| Seed 107: a command's first line came 0.3 s after its deadline | A cluster of 1,000 nodes was starting its tasks on the same machine, and almost no process wrote a line for 1.4 s. The agents had reported the start 0.8 s before the deadline | None in the system. The check now reads the kernel's creation time of the process, with a tolerance of 0.05 s instead of 0.25 s |
| Seed 112: a command started 0.4 s after its deadline | The test stopped that node's init as the grant arrived. The init checks the deadline and then spawns, so it was presumably stopped between the two | None: no check in user space is atomic with the spawn. It is now a stated assumption, and the check exempts an init that is stopped at the deadline |
| Seed 112: two `unavailable` answers were 0.02 and 0.11 s late | The timing included creating and closing an `AsyncClient`, at a load average of 230 | The test keeps its client |
| Simulator seed 7301629 at `f4bffe9`: a worker started twice under one id | After several failovers, its first attempt was withdrawn as "may have started", which the pool did not count as an attempt | The pool cancels a worker whose attempt number is above 1 |
| Simulator seed 7300377 at `f4bffe9`: a task was `lost` in an outage of the scheduler | A user had stopped its pilot, and the Revoke could not be delivered, so the node lease ended the task | The check was wrong, and now allows a loss after a committed revocation. Renewing such a lease was rejected: a node that only the pilot reaches would never be emptied |
| Simulator seeds 7003309, 7006529 and 7008233 at `4b62022`, of 10,000: an idle worker was `lost` in an outage of the store | The pilot had released its node and stopped renewing the lease, and neither the release nor the worker's cancellation could commit | The pilot renews a released node that still runs something, until the ledger has revoked it |
| Simulator seed 7000943 at `4b62022`: a job for every node never started | A retry of a drain arrived after the resumption, and the simulated operator resumed again only after all jobs had ended | The simulated operator resumes again 10 s after healing. The check is unchanged |

## Results

A run takes 4 to 6 minutes. It has 20,000 to 42,000 tasks, of which about three quarters are purged, 190 to 290
urgent requests, and 74 to 92 faults.

| Seeds | Result |
| --- | --- |
| 101, 102 | No violation but the wrong expectation of sequence numbers |
| 107, 112 | The findings above |
| 108 to 115 | Passed. 108 and 111 first ended in an error of the harness, and 112 passed after the corrections above |
| 41776, 41777 | Passed at `4b62022`, as did the other small fault tests: all 2,783 feasible requests were granted |
| 58214, 58337 | Passed at `b0fc1ac`, with 91,578 tasks, 513 urgent requests and 175 faults |

The simulator passed 3,000 new seeds at `84f0da9`, and 2,998 of another 3,000 at `f4bffe9`. After the
two corrections it passed 1,500 more at `f8b7a1f`. Of 10,000 seeds at `4b62022`, 4 failed, so a few thousand
seeds are too few. At `b0fc1ac` those 10,000 passed, and so did 10,000 new ones.

## Known leftovers

| Leftover | Decision |
| --- | --- |
| Every replica down, and a wall clock that steps forward | Fixed for commands, whose loss cannot be repaired: a new leader killed them at a walltime that had not passed. Their agents now decide. Trusting only the lower bound was rejected, because it would shift every stored time after each ordinary outage. Using agents' clocks as witnesses would be complete, but the first step of a term would have to wait for their reports |
| A job larger than the cluster minus the headroom | Worse than known: it reserved every node, so no later job started. It now gets a `reason` and no reservation |
| A quorum lost between the confirming commit and the intent | Left. The quorum can as well be lost between the kill and the grant, so no order of commits removes it. The tasks are queued again |
| A stream of urgent requests starves a job | Left: it is the required order. Both harness tests check that the job ends once the stream does |
| The gate does not know of reclaims for jobs | Left. It can only raise a false alarm, and a further exemption would hide real repeats. The promise check uses the recorded outcomes and needs none |

## Review of changed fault tests

| Change | As strict? |
| --- | --- |
| The random-fault test stopped waiting for its jobs | No: a job that never started passed. Restored, after the requests end |
| The floods on 1,000 nodes start after the raced offer is open | No: they also ended before the paused pilot woke. Restored. The lease of 30 s is still below the pause of 40 s |
| `urgent_estimate_s=10_000` in the offer tests | No: the state machine no longer ran with the default. It now runs with both |
| The admission test lost its abandoned call | No. Restored at the route, where that logic moved |
| The probe in Perl | Stricter: times in microseconds instead of 10 ms, and any failure of a lock is a violation |
| The storm waits for 99.7% of the slots before each request | Yes: a stronger precondition, and the same assertions |
| `return_margin_s=1.0` in the simulator and two unit tests | Yes: it is the value that they had, and less slack than the default |
| `is_drained=True` in `reclaimed_node_is_released_when_it_has_drained` | Yes: other reclaimed nodes now refill by design, and `empty_node_takes_new_tasks` checks their release |
| New draws in the simulator | Yes: 14 of the 15 planted bugs are caught by seed 9. The rarest fails 44 of the 300 seeds that its test tries |
| Loans instead of reclaimable offers in the race; waits for a rank's lock and the backlog; distinct job ids and no redirects in the floods | Yes, or stricter |
| The simulated operator resumes its node again after healing | Yes: the checks are unchanged |
| `outage_kills_nothing` allows a loss after a committed revocation | Wider than needed: a notice period that is cut short would pass. Tightened for 0.3.0, below |
| The promise check exempts an init that is stopped at the deadline | No: it also exempted an init that was stopped before its own check of the deadline. Tightened for 0.3.0, below |

## The check of 0.3.0

0.3.0 added clock witnesses, an early failover, earlier substitutes, a signal before a walltime's or a loan's end,
ordered calls, reported output loss, and a proof of emptiness that does not wait for the init's exit. The checker had
none of them: its schedulers shared one kernel boot id, so no failover ever had to estimate cluster time.

| Addition | Check |
| --- | --- |
| Each scheduler has its own boot id, and all restart with a stepped wall clock | `end_times`: no stated end moves earlier, and no pilot ends early. A feasible request may be refused only if it was open at that restart |
| The leader is paused for less than its timeout while its address refuses the followers, so it is replaced while it still has authority | The existing ones |
| Requests for up to 8 nodes, since a substitute comes sooner only from 5 on | The existing ones |
| A pilot whose tasks outlast its walltime and its loans | `end_notices` |
| A transport that holds back 40% of the copies of ordered calls, and delivers them rounds later | `call_order` |
| A full output disk | `output_loss`, and `true_result` accepts a short output only if it is reported |
| Nodes lost between two failovers of every pilot | `attempt_counts` |
| Agents killed or stopped within milliseconds of a grant, while they defer their messages; daemons that fork every 30 ms | `no_needless_attempt` no longer excuses an agent's kill or pause after the next owner has started |
| Function calls write heartbeats | `function_values`, and the checks of overlaps |

A corrupted record shows only that a check can fail. So one run had six bugs planted in the system: no order of copies,
no end notice, no report of a task's or of a rank's lost output, a wall clock that overrides the witnesses, and an
uncounted attempt. It found the first five. The sixth needs a lost attempt that no log names, and only the simulator's
check and a unit test cover it. Launches are not queued on nodes, so nothing checks that.

### Findings

| Finding | Cause | Fix |
| --- | --- | --- |
| Simulator seeds 8203508, 8206160 and 8207243, of 10,010: a failover moved cluster time by the whole error of a wall clock | A follower that saw a new `clock_id` discarded its estimate. Its peers had connected long before, so it had no witness and waited for none | Its former estimate becomes a witness |
| Simulator seed 8207733: with correct wall clocks, a loan's grant outlasted its return time | The first witness had got its announcement 5 s late. It ended the wait and ruled out the wall clock, so cluster time lost the 3 s of downtime | The wait ends early only when a witness agrees with the wall clock. A wrong wall clock now costs up to 2 s more |
| Simulator seed 8200525: a running command was ended | The delayed hello of a dead agent replaced the connection of its successor | A hello replaces only a connection that was accepted before its own |
| Seed 308: a granted command never ran, and its rank was `timed_out` | The leader was cut from the nodes 0.16 s before the commit, within the age of the node's proof, and for longer than the walltime of 5 s | The rank is `lost`, and the manual states the limit. The check accepts only that state, in only that fault. Counting the walltime from the start was rejected: the plan needs the end time at the commit |
| Simulator seed 8203218: `notice_period` failed | The task was cancelled during its notice | The new check was wrong, and now reads the cause of the SIGKILL |
| Seed 90211: a repeated receipt differed | `is_pilot_active` is new, and the pilot was stopped in between | The check was wrong, and ignores that field |
| Seeds 300 and 301: a future raised `UnpicklingError` | The output disk was full, as the error's note says | None. The check accepts it only with that note and a full disk |
| Seeds 302, 303 and 310: answers up to 1.8 s late, a harness that found no leader while one was serving, and a process that had written its last line but was not reaped for 3.4 s | Presumably CPU starvation: other test runs shared the cores, at load averages of 40 to 240. Seed 310's other task on that node took 1.7 s to start | Urgent requests are sent and timed in processes of their own. The checks are unchanged, and need idle cores |

The three bugs had rates of 1 to 3 in 10,000 seeds, and had passed every run of 200.

### Results

All at `f2a1239`, on the first attempt.

| Run | Result |
| --- | --- |
| `promises_hold`, seeds 730418 and 615907, on 6 cores each | Passed: 60,398 tasks, 2,205 function calls, 496 urgent requests, 213 faults, 494 delayed copies, 164 attempts in an end notice and 178 incomplete outputs |
| The same source, seeds 204573 and 881442, after the checks were split into three files | 204573 passed. **881442 failed** `commands` for one request, and nothing else |
| The 15 other small fault tests | Passed: all 2,117 feasible requests were granted |
| `three_failures`, on 1,000 nodes | Passed, with a start latency of 0.51 s for all three together |
| The simulator | The 10,010 seeds above and 20,000 new ones passed |

In seed 881442 every store member was killed within 5 ms of a grant's commit, so the leader never sent it. The next
leader did, 4.75 s later. The command started before its deadline, with 0.13 s left of its 5 s walltime, and was
reported as `timed_out`. The cause is that of seed 308: the walltime counted from the commit.

| Option | Verdict |
| --- | --- |
| The leader moves the end when it sends a Grant again | It misses a slow commit and a stalled connection |
| The leader moves the end when a start is reported | A late report looks like a late start, and 0.13 s is a race |
| **An agent that gets its Grant over 1 s late counts the walltime from then, and reports the delay** | Chosen. The ledger moves the end of every rank, as for an extension |

On real processes, `sleep 3` with a walltime of 5 s now succeeds after delays of 4 to 9.4 s. Before, it timed out after 0.35 to 0.86 s
or never started. `sleep 30` ends 5.3 s after its late start. The first version failed 4 of 10,400 simulator seeds, because it
could move a holder's end earlier, and it reported a command that an agent of 0.2.0 never started as `timed_out`. A delay that exceeds
the walltime within one term still loses the rank, as in seed 308.

| Run after that change | Result |
| --- | --- |
| The 15 small fault tests, on its first version | Passed |
| `promises_hold`, seeds 881442, 472913 and 593168, on its first version, at a load of 160 | 472913 passed. The others failed: commands were spawned in time but needed 4 s to reach their first line, and one answer was 0.06 s late |
| Seeds 881442 and 593168 on the final version, with 7 cores each | 593168 passed. **881442 failed twice over**, as below |
| 20,800 simulator seeds on the final version | One failed, as below |

- **Fixed in 0.3.1 ([rank-results.md](rank-results.md)):** a leader was cut from the nodes for 3.8 s from just before a commit. No start was reported within the walltime of 5 s, so the rank
  was `lost`. The walltime timer should wait for a rank that has not started until the request's deadline.
- **Fixed in 0.3.1; it was a [stale rejection](reading-for-races.md#stale-rejections):** a `resize` of the pilot `ordered` found it ended. The log's last event is a stop, with no start after it.
  It may be a delayed stop that took effect, or a start that was answered and not applied.

**Simulator seed 9103213** is [fixed in 0.3.1](cluster-time.md), and failed without that change too. With correct wall clocks, a new leader lost 1.1 s of cluster
time, presumably because a lagging witness ruled its wall clock out. It then sent a loan's Grant again, whose end was that much later. That exceeds
the simulator's `return_margin_s` of 1 s; the default is 2 s. 0.2.0 would have trusted the wall clock. Two untried remedies: an agent raises a loan's
end only for an extension or within the drift allowance; a wall clock that is ahead by less than a connection's timeout wins over a witness.

On virtual machines with kernel 7.3, the harness's router answered no ARP request of the nodes, so no routed cluster
started. The cause is unknown. A plain local cluster ran there.

### Review of changed fault tests

| Change | As strict? |
| --- | --- |
| A simulated pilot's walltime grows by its notice period | Yes, and needed despite the cap at a quarter: the time before the signal is what the whole walltime was. Without it 5 of 1,200 seeds fail `liveness`, each with less than 10 s for a task of 10 s |
| The planted bugs patch the real drivers instead of their models | Yes, or stricter: the same bugs and expected checks, and one more |
| A forced election waits for a clock witness | Yes: no real replica can claim in that wait, and a warm follower still deposes a healthy leader |
| A third of the seeds have wrong wall clocks; the checks `cluster_time` and `attempt_count` | Stricter |
| The coverage test skips seeds that cannot supply its last count | Yes: the same assertion |
| `tests/slow.py` | Yes for `.ci/run`, which runs both sets |
| One replica below 8 cores | Yes: no such test fails a store member or a scheduler. Small machines cover less replication |
| Loan tests wait until the pilot serves; allocation tests take no substitutes | Yes: stronger preconditions, and the same assertions |
| `outage_kills_nothing` | Tightened: a loss is allowed only from the revocation's signal time on. A notice that is cut short is `reclaimed`, so neither form could see it. The new check `notice_period` does: without the renewal during a notice, it fails at seed 58 of the profile `none` |
| The exemption of a stopped init | Tightened: only a stop that began after the grant's commit. A corruption tests the other case |


## The check of 0.3.1

Four lanes of 6 otherwise idle cores each ran new seeds on the newest commit. Meanwhile the checks were compared with the manual.

### Promises that nothing checked

| Promise | Addition | Evidence that it can fail |
| --- | --- | --- |
| A rank's reported result is true. Only a false success was checked | `rank_results`, now also for jobs | It failed on the records of two seeds that had passed, as below |
| No outage and no clock step shortens a command | `command_walltimes` | Corrupted records only |
| A replaced server contradicts no call that has returned | `direct_answers` | At `e20829b` one run had two stale 409s and two stale 403s. With the commit before a pilot's errors removed, one had a stale 404 and a stale 400 |
| A delayed grant gets its whole walltime | `test_command_outages.py`, whose leader waits on a FIFO at the commit | 4 of its 5 delays fail at `e20829b`, and an exit during a partition at `b8b17d4` |

Random queries would rarely meet a deposed leader, which keeps its authority for 3 s. So a user prepares a state and opens its
connections, waits for a fault, reverses the state through the SDK, and then asks every server at once. A run gets 36 to 63 answers from
former servers. The first version got none from a pilot: the SDK's doubling timeouts kept it on the old address for 14 s, longer than the
isolation. It now takes a new client once the endpoint has changed.

### Allowances

| Allowance | Was | Is |
| --- | --- | --- |
| A rank that is `lost` while the leader is cut from the nodes | Allowed | Removed, with the fault |
| A rank that fails beside a fault of its node | Any fault since the request's send | One since 2.2 s before the commit. A partition excuses only the reported state. A rank with a short deadline must complete once it has started |
| A lost or repeated attempt beside a fault of its node | Any fault up to 45 s later | Only one that began before the next attempt |
| A refusal in a step of the wall clock | Any answer with that reason | Only `refused`, with the schedulers' kill between the send and the answer |
| Lost output on a full disk | Any size, from the start until a client saw the result | Above 4 KiB, within 1 s of the process's end unless its node had a fault. For a rank, from its commit |
| `is_pilot_active` in a repeated receipt | Ignored | In any receipt, false only up to 45 s after a stop of that pilot |
| The simulator's `notice_period` ignores a cancellation | Not in the manual | Unchanged, and in the manual |
| A granted rank is `not_started` | | New: only an urgent one, if all schedulers restart with a stepped wall clock between its commit and its end |

### The gate's `repeated_task`

It excused a repeat on any node while a request was open, and in a storm one nearly always is.

| Option | Verdict |
| --- | --- |
| Excuse only the granted nodes | Rejected: substitutes' spares and refused requests kill tasks too, and no answer names those nodes |
| Bound the number of ownerships that end | Rejected: under load, substitutes have no bound |
| **Excuse a repeat only if no probe of its ownership starts or completes 2 s later** | Chosen: a reclaim ends the whole ownership. It also finds an attempt that was killed on a node that its pilot kept |

In a storm on 40 real nodes, a planted bug ran every 20th completed task again. Of the 26 during the storm, the old gate found none and the
new one all. It raised no false alarm in 92 tests on 6 cores, in 108 on 2 cores with 4 workers, in two storms on 100 nodes, or in 2,615
requests under random faults. It still cannot see a needless revocation, or a repeat within 2 s of a victim's last record.

### Findings

| Finding | Cause | Fix |
| --- | --- | --- |
| Seeds 2665762 and 3746359: ranks that had exited with code 0 were `timed_out`, and their requests `failed` | The leader had not heard of the exit when the walltime ended, and decided by its own timer. Both times it was cut from the nodes for less than 4 s | Only the agent reports `timed_out`. The leader waits `node_timeout_s` longer, and then says `lost` |
| Seed 3110026: a result named the wrong node | The pilot died before it logged the placement, and two nodes of one epoch then swapped run directories. The successor adopted the attempt on the node that offered its outcome | The spool names its node, and another node deletes it |
| Seed 6659365: `Allocation.close()` raised `RuntimeError` | The transport iterated over its idle connections while the polling thread returned one | `close` drains them |
| Seeds 3624842 and 1663539: granted ranks were `not_started` | All schedulers died 20 ms after the commit, and restarted with a stepped wall clock. The deadline was then unknown | None: witnesses give only a lower bound of the time. The manual states it |
| Seed 2544383: two ranks ran for 12.2 s of 14 s | Perl needed 1.6 s to load while the pilots started | The new check was wrong, and counts from the spawn |
| Seed 9808837: the harness found no process of the ended pilot | That process exits after a minute without a call | The new user calls it every 30 s |
| Seed 4318624: the same symptom | That user's last call was just before all schedulers were killed. Presumably its new client gave up after 3 s without a connection, as documented; the harness had not printed the error | The user retries its first call, and errors are printed in any case |
| Seed 6191498: no attempt ran into a loan's notice | The count omitted those that exit at their signal | It includes them. The full disk is now kept full too: purges freed it, and one run had a single incomplete output |

### Results

Each seed ran once. 7 of 37 failed: two for a fault of the product, one for the unstated limit, and four for the harness.
The last 15 passed, with 484,042 tasks, 20,585 function calls, 4,242 urgent requests and 1,674 faults.
The checks above are in the runs from `4ab2f1b` on. Applied to the earlier records, they also fail 2665762, 1663539 and 3746359.

| Commit | Passed | Failed |
| --- | --- | --- |
| `e20829b` | 2665762, 9352294, 4122813, 9001427 | |
| `e38d7c9` | 1663539, 6319566 | 3624842 |
| `b8b17d4` | 3746359 | |
| `9d4401b` | 3378500 | 3110026 |
| `4ab2f1b` | 7493733 | 2544383, 9808837 |
| `63245ce` | 5244386, 1410098 | 6191498 |
| `4aeaee2` | 9622629, 2456100 | |
| `64390a9` | | 4318624 |
| `a190ae8` | 6784319, 2272414 | |
| `75319bb` | | 6659365 |
| `ff71d5f` | 4565337, 7513539, 7580950 | |
| `16b2560` | 1151258 | |
| `f90711c` | 4985594, 5496076, 4733009, 9406557, 9801147, 6925867, 2865312 | |
| `14518b9` | 2227580, 6979954 | |
| `df9e4df` | 1168647, 9462206 | |

### After the last fix

`412069d` is the last change of the source. Two small fixes followed `32b4528`, so the check ran twice. Each run was made once, on
cores of its own, and none failed.

| Run | At `32b4528` | At `412069d` |
| --- | --- | --- |
| Seeds of `promises_hold` | 1766885, 8535588, 9467585, 8082414, 2836038, 6743911, 1175080, 8179461 | 2666623, 1599478, 7923689, 5304090, 9267910, 4010701, 4152994, 3204991 |
| Their tasks, function calls, urgent requests and faults | 248,243; 10,585; 2,128; 866 | 293,501; 11,069; 2,228; 868 |
| Their feasible requests that were refused in a step of the wall clock | 8 of 1,511 | 9 of 1,557 |
| Random faults: granted requests | 2,043 of 2,043, seed 4255802206 | 2,127 of 2,127, seed 2183982950 |
| Their answer latency: p50, p99 and maximum | 0.058, 1.63 and **16.0 s** | 0.059, 1.27 and 1.86 s |
| The 22 other small fault tests | Passed | Passed |
| `three_failures` on 1,000 nodes: start latency with all three together | 0.63 s, at `4d54d08` | 0.26 s |
| `test-peers`; `test-fuzz` with a factor of 10 | | 32 passed; 19 passed |
| `test-operations` from 0.3.0 | | 18 passed. 2 were skipped, without `NODELEASE_ETCD_RELEASES` |
| `test-slurm` | | 38 passed. 3 were skipped, because `nobody` could not run the interpreter |

**The 16 s.** A store follower was killed for 13 s just after another had rejoined with an empty disk. A learner is a child of the
start gate. Once promoted it serves reads, so the harness took it for healthy. The gate then stops it and starts over, which needs a
quorum of the other two. That sequence alone lost the quorum in 8 of 9 tries, until the killed member returned. It takes two failures and
loses nothing, so the manual states it. An untried remedy: start etcd without the gate after a promotion, since the gate has held the
data directory's lock throughout.

A second review read the changed checks, and applied the doubtful ones to the 16 records.

| Change | Verdict |
| --- | --- |
| `_has_lost_deadline` | A new allowance, and no wider than the manual. It covered 9 of 12,668 ranks, in 5 requests. In four the schedulers died within 0.07 s of the commit. In one they died after 0.94 s, and the leader had been cut from the nodes until 0.87 s before it: presumably TCP had not yet retransmitted. It does not bound that interval, so it would also excuse a Grant that a bug delays until such a restart |
| The interval in which a node's fault excuses a rank | Mostly narrower, but it can begin 1.2 s earlier and ends 1.2 s later. No rank depended on that |
| `list_due_signals` includes attempts that exit at their signal | As strict: it removes none. The added ones cannot fail, and only count as coverage. Every record also had at least 2 attempts that outlived a loan's signal |
| `_drop_signal` also prolongs the attempt and forgets the faults | A coarser corruption, which those added attempts need. The check is unchanged |
| A walltime counts from the spawn | Wider by the time to load Perl, which belongs to the command |
| The gate's `repeated_task`; lost output, lost attempts, refusals and receipts | Stricter |

No check requires that a grant's ranks equal its nodes, that a rank's final result stays the same, or that an end notice is not early.
All three held in the 16 records.

## The check of 0.4.0

The planner, the node's init, the isolation of tasks, supervision, worlds and the store's guard were rewritten or added
together, and no fault run had combined them. All runs are on real processes on one 32-core machine, at load averages of
20 to 680, so no time here is a figure. Each seed ran once.

### What had no check

| Promise or target | Addition |
| --- | --- |
| Reservations, priorities and `min_nodes` under faults, with slow victims and hung output | `test_contention.py`. It fails in its first round with a planted bug that ignores priorities, and with one that books no reservation |
| 30% of the nodes within 5 s, under overlapping faults that outlast the deadline | `test_short_deadlines.py` |
| Clients of 0.3.1 on daemons that are being upgraded | The rolling upgrade sent its load with the new SDK, which an old daemon rejects, so it failed at its first submission. The old release's SDK and gate now run the load |

The two new tests use the gate. Adding their users to `promises_hold` was rejected: a request that takes every node it can
would make that test's other requests infeasible.

### Findings

| Finding | Cause | Fix |
| --- | --- | --- |
| **Lost data**, found by reading: a restarted agent shortened the saved output of a finished task | A power loss can undo the deletion of the staged files and lose their last writes. The next agent truncated the copy and wrote the old prefix | The copy of a stream that no outcome names is only appended to. Syncing each deletion was rejected: it costs every task a sync, and an old disk would still do the damage |
| **Wrong answer**, seed 2859641723: a rank had exit code 0, an empty log and no `output_error` | Its agent was paused beyond the walltime. It then reported the exit before the copy, and dropped the copy's error; the output disk was full | The end is reported with the result of the copy, at most 2 s later. After a Revoke it is reported at once, with an `output_error` |
| Seed 3177833630: `task cancel` failed with a `KeyError` | The reason of a wait looked up a task that was not loaded, beside a loan that was too short for it | It reads the task's entry |
| Simulator seeds 51701057 and 51701109: a pilot kept a long loan and started nothing | The stay of an earlier, short holder ruled its tasks out on every node | A loan is judged by its own end |
| Simulator seed 51801248 and four more: a resize was forbidden | The limit for `min_nodes` applied to every resize, also to one that shrinks | It applies only if `min_nodes` rises |
| Simulator seed 51701269: a restart without a lost node | The checker did not count a removed node as lost | The checker, in `385fd2c` |
| Seed 2859641723: an extended rank ran 5.26 s of 7 s, where the check needs 5.5 s | The extension held. The rank was spawned 1.6 s after the commit, at a load of about 300 and just after its keeper was killed, and that time counted | None, and the check is unchanged |
| **Open**, seed 1162415439: a feasible request was refused, because "no two clocks agree" | All schedulers had restarted with a stepped wall clock. The new leader recorded the request, and was paused 0.1 s into its term. Its successor could not verify that term's clock, presumably because no witness may vouch for a later clock since `3cfc362` | None. The refusal is the safe answer, and the manual states it. The check is unchanged, so it fails on this sequence |
| **Open:** short deadlines are missed while the leader is cut from the nodes | It resigned only after `node_timeout_s`: 6 of 1,000 requests | `f6607e6` resigns after 1.5 s, and 4 of 1,000 remain. Two of those had 8 of their 9 nodes. The other two were sent before the cut, just after a store member had rejoined, and were not traced. The test exempts this fault |
| The first run with short deadlines failed the gate: ranks of 10 granted requests did not start | The traced ones fell within 20 s in which a cluster of 1,000 nodes started on the same machine, at a load of 430. Agents stood still for up to 10 s, and reported `start_missed`. One request was refused in that time | None |
| **Open:** a node that could send but not receive for 3.4 s was granted, and its rank did not start | Presumably its heartbeats counted as a fresh proof | None. A probe with a nonce would show it |

A wrong guess: a hang of `output_directory` that outlasts every lease would make a finished task run again. It did not, in 75 s
with a handoff, a time limit, a killed agent, or a pilot that was killed, stopped or started again.

### Results

| Run | Commit | Result |
| --- | --- | --- |
| The 36 reproductions of faults of 0.3.1 | `9c6cd91`; the 3 large ones at `db82485` | All show the correct behavior: 12 of the planner, 13 of the node, 4 of runs and 7 of input |
| `test-slow`; `test-peers` | `9c6cd91` | 39 passed and 1 was skipped; 35 passed |
| `test-operations` from 0.3.1 | `53b2f06` | 18 passed, and 2 were skipped |
| Random faults, seed 1377802805 | `9c6cd91` | All 1,545 requests were granted. Its 4 neighbors passed |
| Command outages and worlds | `db82485` | 9 passed |
| Overload, large commits, and `three_failures` on 1,000 nodes | `109e52f` | 11 passed |
| Contention | `02ad4db`, `5003022` | Both passed |
| Short deadlines, seeds 2118840885 and 3423086341 | `ef80a73`, `5003022` | 993 of 1,000 granted, and the gate failed as above; 996 of 1,000, and it passed |
| The simulator | `9c6cd91`, `ef70963`, `c8d4269` | 3 of 1,500 new seeds failed; 5 of 5,000; 0 of 3,000 |
| `promises_hold`, seeds 3177833630, 2859641723 and 1162415439 | `e1119a9`, `177adef`, `53b2f06` | Failed as above |
| `promises_hold`, seed 1446033268 | `5003022` | Passed, with 43,708 tasks, 267 urgent requests and 168 faults |
| `promises_hold`, seed 711943551 | `bc4f9de` | **Failed**, with 73,315 tasks, 297 urgent requests and 184 faults. Four feasible requests were refused as in seed 1162415439: twice a leader was cut off or paused just after all schedulers had restarted with a stepped wall clock. Every other check passed |
| `promises_hold`, seed 748344507 | `197e1c1` | No promise was violated, with 60,262 tasks, 291 urgent requests and 177 faults. **The test failed** afterwards: `check_step_epochs` did not detect one of its corruptions of that record. Open |
| After the new init of `972d8a9`: contention, and the reproductions of the node, of runs and of input | `a735579` | Contention passed, and so did the 23 reproductions that need fewer than 1,000 nodes. `promises_hold` has not run on that init |

### Review of changed tests

| Change | As strict? |
| --- | --- |
| The simulator allowed any stop of a run with `kill_on_failure` or `restarts` in its profile `mixed` | No. It now needs a cause on the run's own nodes |
| A later job waits 60 s for a silent node of the head, where it waited 6 s; a brief failure extends no loan for 59 s, where it was 60 s | No. Both follow `REJOIN_WAIT_S`, which is a choice of the planner and no requirement |
| Jobs that exceed the usable nodes "cost one search" | No: only the outcome is still checked, and not the cost |
| The state machine of offers runs with `max_loan_s=10_000` | No: it never meets the default. One example covers a short limit |
| Requests that expect a refusal are `is_immediate`; a node that answers gets its substitute after 29.5 s, and is faulty after 60 s; jobs leave the headroom | Yes: each is a new requirement |
| The gate exempts steps from the deadline, and a world whose node had a fault from starting everywhere | Yes: both are new features. Its `repeated_task` is stricter |
| `true_result` accepts the kill of a failed world as an exit; `finished_node` waits for steps; `check_command_starts` tells steps by their label | Yes: only for worlds and steps, and a second start of one command still fails |

## The second check of 0.4.0

Until now, the check had never left one machine. It had met no power loss, no real step of a wall clock and no network file system.
Elections, the follower's copy of the ledger, the proof before a grant and the init all changed during this check.

### Separate machines

| Option | Verdict |
| --- | --- |
| A controller that sends each fault to its machine | Rejected: it is a remote shell, and a partition would cut it too |
| A new, smaller checker | Rejected: it would cover a fraction of the promises |
| **The same users and checks; each machine injects its share of one seeded plan** | Chosen. Each head asks 0.4 s before a leader's fault whether it leads |

Processes now write `CLOCK_BOOTTIME`, and each machine measures its offset from the clients' machine five times a second. A server states
times by its own wall clock, so a head's clock steps only by 50,000 s, which the check can remove again. A sender marks the packets
that a partition loses and the receiver drops them, so that TCP backs off as on a real network.

The site was 12 virtual machines: three heads with 2 cores, eight compute machines with 1 core and 5 or 6 agents, and one for the clients and
the file server. The kernel had no NFS, so the shared file system was MooseFS 3.0 with its default caches. A power loss killed every
process and dropped the unsynced writes of the daemons' disks. The kernel kept running, so the daemons got a new boot id through a bind
mount, and `CLOCK_BOOTTIME` did not restart. Empty and old disks, hooks, a full disk and killed containments remain on one machine.

The load `contended` is new. It has heavy victims, a reservation, priorities and `min_nodes`, and it checks that an urgent command follows
every kill. That last check judges only kills more than 15 s after a fault, and it runs only on separate machines.

### Findings

| Finding | Cause | Fix |
| --- | --- | --- |
| **Wrong answer:** `node history --at` named the wrong owner, or found nothing for 1,091 of 2,024 ownerships | A segment that was sealed while the leader's wall clock was wrong kept those times, and after a step back it hid all earlier segments. On one machine only the cluster clock's reading had been stepped | `e2f22c8` restates archived events |
| **A task failed to read its parent's result**, in 3 of about 1,500 dependents | Each parent had run on the same machine, whose kernel still cached the attempt's directory. The lookup of the new name returns `ESTALE`, as a later run recorded. Two mounts without nodelease gave that error in 12,353 of 27,825 such lookups, while other threads changed the old parent | `2b90a5c` resolves a parent's result before the start. A reader without `after` can still meet it |
| **Wrong refusal**, seed 1023859544: three feasible requests were refused because "all schedulers were down", although two never were | One head rebooted with a wall clock 50,000 s behind while the store had no quorum, and then won the election | `815a61a` lets an unverified replica wait. `test_unverified_replica.py` failed 4 of 4 runs before it, and passed 4 of 4 after it |
| **Open**, seed 3461029183: two dependents got `ESTALE` after `2b90a5c` | Their parent had run under another agent on the same kernel, and the fix knows only the node's own results | None. A site has one agent on each machine, but no run has shown the fix with that layout. The check is unchanged |
| After a power loss of all heads, two of three did not resume the cluster | The start gate waits for every member, as designed | The guarantees state it |
| A client that disconnected during its admission caused an error with a traceback in the log | | `e2f22c8` |
| A rank's log was reported as incomplete while its machine was cut from the file server | That is the promise. The check knew only a full disk | The check accepts that one error in that fault |
| Two runs judged no failed world | The next scenario killed a containment on the same node, after the run had ended | The check judges up to the run's end, which is stricter. A first guess, the tolerance after the last fault, was wrong or incomplete |

The first run with power loss was spoiled by the script that started the machines: it took a zombie for a live mount, so one head often stayed down.

### Review of changed tests

| Change | As strict? |
| --- | --- |
| The rolling upgrade takes its load from 0.3.1's SDK | Yes: clients are upgraded last. Now the old and the new release also lead in turn |
| The test that reported an exit code without its log at the grant's end | The old one was wrong: it asserted the loss of `output_error`. Its successors cover more |
| `_prolong_step` | Yes: the check promises nothing for a lost rank. Every run below that reached the corruptions detected it |
| A job waits 60 s for a silent node, where it waited 6 s | A changed behavior, now in the changelog. Both tests imported the constant, so any value passed; they now state 60 s |
| The test of hook lateness | It was gone. Restored in `test_hook_time.py` for today's rule, with the substitute after a failed hook |
| The bound on searches | `test_job_that_exceeds_the_usable_nodes_costs_no_search` bounds the calls |
| The offers' state machine never met the default `max_loan_s` | Restored |
| `ignore_clock_witnesses` is caught only with selected faults | Accepted: the check and the bug are the same. It shows that the check can fail, and not that random seeds would find the bug |
| The exemption of a leader that is cut from the nodes | Removed, with the fault |
| The planner's oracle | **No.** See below |
| The other changed tests up to `59edc54` | As strict. One import check now permits `shutil`, and one replay allows 0.1 s for each node; both follow a change of the source |

The oracle gained excuses for kills while the planner was corrected. Seeds 7700000 to 7702499, with the number that fail `kill_for_nobody`:

| Planner | Oracle of `3a84b17` | Oracle of the same commit |
| --- | --- | --- |
| Before `9f97dca` | 3 | 3, and 2 with the oracle of `9f97dca` |
| `9f97dca` | 5 | 0 |
| `96ff160` | 3 | 0 |

In seeds 7701225 and 7701413 the former oracle is right. Nothing fails, and a run's walltime ends before the victim's SIGKILL, which the plan
could have known. The request takes that node, and the victim goes back to its pilot. The excuse was narrowed to the last 6 s of a deadline,
and the guarantees state the limit. At `96ff160` the oracle counts 1,579 of 15,077 emptied nodes as for nobody, and excuses them all.

### Results

This is every run. The one machine was shared, at load averages of 1 to 1,200, so no time here is a figure.

| `promises_hold` on one machine | Seed | Result |
| --- | --- | --- |
| `73f23e4` | 3146914496 | **Failed**, at a load of up to 450: one rank did not start within its walltime, and the logs of 5 ranks took over 2 s to copy. The cause was not traced beyond that load |
| `000252f` | 3015778210 | Passed |
| `094664b` | 711943551 | No violation. **The test failed**, because it judged no failed world. The corrected check passes on that record |
| `f35749f` | 1162415439 | Passed |
| `2b06a94` | 54156536 | As seed 711943551 |
| `7867fbf`, `5e546bc`, `c834dab` | 175455904, 1793246381, 138499285 | Passed |
| `96ff160` | 128272582, 3230024939 | Passed |
| `7ebb4ca` | 2309664612 | Passed, with 76,332 tasks, 285 requests and 180 faults |
| `59edc54`, the last change of the source | 1555269732 | No violation in 59,252 tasks, 246 requests and 171 faults. **The test failed**, because no loan went to a pilot with a long notice. The corruptions of all other checks were detected |
| `59edc54`, a second run to cover that notice | 3009877230 | No violation in 74,431 tasks, 293 requests and 181 faults. **The test failed** for the same reason: one worker ran on a judged loan, and ended 9 s before its return |

So the signal before a loan's end was last judged at `7ebb4ca`, in 8 attempts on one machine and 3 on separate ones. Earlier runs had 0 to 13 such
attempts, because the workload leaves it to chance which pilot gets a loan. It needs a user that forces one. `59edc54` changes only the agent's
estimate of an exit's duration.

| On separate machines | Load and seed | Power losses | Result |
| --- | --- | --- | --- |
| Before `094664b` | Mixed, 2983171682 | | The store lacked a library, and did not start |
| Before `094664b` | Mixed, 694347699 | 15 | Spoiled, as above. It revealed the wrong history |
| `47d791d` | Contended, 1479199024 | 7 | **Failed:** one missing parent's result |
| `47d791d` | Mixed, 300075844 | 7 | **Failed:** the history, two missing results, and the two logs |
| `7867fbf` | Mixed, 395590437 | 4 | Passed |
| `96ff160` | Mixed, 1023859544 | 8 | **Failed:** the three refusals |
| `96ff160` | Contended, 3461029183 | 5 | **Failed:** the two `ESTALE`. All 88 requests were granted, 22 rounds kept their priorities, and an urgent command followed all 423 judged kills |
| `7ebb4ca` | Mixed, 1023859544 | 8 | Passed, with 45,508 tasks, 305 requests and 75 faults. Its power losses came 10 s later than in the failed run, so it did not repeat that sequence |

| Other tests | Result |
| --- | --- |
| Short deadlines | All granted: 1,003 at `dfe4f99`, 1,007 at `5e546bc`, 1,008 at `96ff160` and 1,009 at `7ebb4ca`. The median answer rose from 0.07 s in the first run to between 0.23 and 0.46 s, which was not traced |
| Random faults | All granted: 2,866 at `2b06a94`, 2,316 at `96ff160` and 2,643 at `7ebb4ca` |
| Contention | Passed at `2b06a94`, `7ebb4ca` and `59edc54`. At `96ff160`, seed 4019099741 **ended in an error**: the test's own FUSE server exited, for an unknown reason. The run at `7ebb4ca` had that seed |
| Command outages, worlds, overload and large commits | Passed at `96ff160`. At `2b06a94`, five outage tests failed on a changed signature of the harness; they passed at `7867fbf` |
| `test-operations` from 0.3.1, and the stored formats | Passed at `92f5192`, `96ff160` and `59edc54`, each with 2 skipped. At `73f23e4` the upgrade was first given a wrong path, and then passed. It also passed at `b8af24b` and `7ebb4ca` |
| The examples and documented code of 0.3.1 | Passed at `96ff160` |
| `three_failures` on 1,000 nodes; the load `contended` after `96ff160` | Not run |

## After the probes, the API process and the persistent supervisor

Both runs shared a host with a load average of 100 to 560. No check of ownership, tasks or results found a violation. Both failed, so no
corruption of their records was tested.

| Commit, seed | Violations |
| --- | --- |
| `a9de3cb0`, 3873222437 | Three ranks ran under a request that was `unavailable`, because the supervisor of its fourth was stopped. The check predated that status of a commit, and a rank's start now resumes the supervisor. Four late answers |
| `abc75fa2`, 2213526064 | Six complete logs of two runs were reported as incomplete. All schedulers were killed 0.2 s after those ended, while the leader waited for the logs. Two late answers |

All six late answers were `unavailable`, and came from `AsyncClient`, by 0.01 to 0.77 s. The blocking client had none, so starvation may not be the whole cause.

## The check of 0.6.0

A comparison of the guarantees with the record showed what no load had: gray faults, bursts, gateways, the API process, urgent pilots, the release of one node, and
preemptible jobs. `faults_without_rest` and `series_of_scans` have some of them, but the first uses the gate, and the second one fault at a time. Adding them to the mixed load would have
broken its argument that every request is feasible, so they are a second load with the same checks and six more. Two runs with four planted bugs in the scheduler made each of the six fail.
Maintenance windows, budgets, reloads, Slurm and faults of mounts remain outside both loads.

| Finding | Fix |
| --- | --- |
| **Wrong answer:** a failover moved earlier events, so the history named the next owner too early | [Event time](event-log.md#a-failover-moved-earlier-events) |
| **Wrong answer**, on separate machines: the correction of a clock that was wrong at boot moved all earlier history | [Eras](event-log.md#a-wrong-wall-clock-at-boot) |
| **Wrong answer:** after an urgent resize, the history showed the former request's ownership as open, and the next without an epoch | It ends there, and the epoch stays |
| **Late answers:** a burst that met a failover got none from the recovered cluster | [A slow clock reading is shared](bursts-and-overload.md#a-burst-that-meets-an-outage) |
| The history lists firm nodes under their request, and a run succeeds without a released rank | Both are by design. The checks now know them |
| Two feasible requests were refused after every scheduler and agent had lost power | That is the stated limit. The check accepts exactly that, and detects it if one of them survives |

These are all runs on one machine. They had 4 cores, shared with other tests, where the tests ask for 8 and 12. The load average was 50 to 240.

| Load | Seed | Result |
| --- | --- | --- |
| Scans | 2073444733 | An error of the new harness |
| Scans | 3704453791 | **Failed:** the third and fifth findings |
| Scans | 1762256504, 3641364800 | Passed |
| Scans | 1548147745 | **Failed:** the fourth finding. A transfer of the store's lead by the harness also got no answer, and is now repeated |
| Scans, after all fixes | 968371753, 3480510470 | Passed, each with about 2,500 tasks, 570 requests and 55 faults |
| Mixed | 3015342801 | **Failed:** one `unavailable` of 233 answers, from `AsyncClient`, was 0.21 s late. No other violation |
| Mixed, after all fixes | 980800444 | **Failed:** one `unavailable` of 232 answers, from `Client`, was 0.009 s late. No other violation |

A client without a core answers late, which is a stated limit and the likely cause of both. It was not proven, and the check is unchanged.

### Review of the last changes before 0.6.0

| Change | As strict? |
| --- | --- |
| The oracle lets a returned node idle behind a loan | No: it is a new cost in `scheduling.md`, and one loan excused any number of nodes. Now each loan excuses one, up to the pilot's shortfall |
| The read of a rank's log is repeated after a timeout of `output_directory` | No: on one machine no fault hangs that directory. Now only the runs with power losses repeat it |
| The gate's chain of outages; a refusal after a power loss of all machines; a released node need not succeed | Yes: `guarantees.md` and `runs.md` had each. The second does not check that the power losses overlap, only that all fall within the call, and the stated reason |
| The simulator's `granted_start` skips a released node; the oracle counts the nodes that a pending resize keeps | Both are new exemptions, each limited to its cause. `guarantees.md` lacked the first, and now has it |
| Four more kinds of fault count as partitions; open ownerships in a node's history | Stricter: those faults no longer excuse a killed command |
| The expected failure of a heavy loan became two tests, and a margin rose from 8 to 10 s | Yes: the same 24 GiB and 4.4 s are checked against the keeper, with a bound on early kills. The margin is the new factor of 5 |
| The audit's tests; the charge of 4,100 node-seconds; seeds 61 and 69; equal packet loss | Stricter. The entry has no write of its own that could fail, so a SIGKILL replaces the store's outage. A new route of a pilot is no longer audited by default, but fails the list of routes |
| Time limits of 2 s, a crashed rank's longer timeout, stops that wait for all threads, polls of the leader, fixed seeds in CI | Yes: the assertions are the same, and `release` keeps fresh seeds. No real process tests the 0.1 s for an exit code any more |

No line that left `known-issues.md` went back. A killed process without a core, a rank's failure that dies with its node and an extension that a partition
delays cannot be removed. The node list is a cost, and the p2p error is Dask's. The storm's 3 nodes, the repeats at 100,000 nodes and the memory at 20,000 were closed
without a run of that size.

On a real agent, loans with tasks of 0.2 and 11 GiB ended as `reclaimed`, 2.1 and 2.7 s before their return times, so the keeper did not precede the agent. A task of 3 GiB
under the next grant outlived the former loan's return time. The keeper's early kill does not first resume a stopped supervisor, as its timer does.
