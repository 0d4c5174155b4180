# The time of `make test` on 2 cores

## Problem

`make test` took about 20 minutes on 2 cores, and should take about 10. All figures are from real processes, pinned
with `taskset` to 2 cores of a 32-core virtual machine whose other cores were busy (load average 60 to 200). The same
work varied by up to a factor of 2 between runs, so small differences mean nothing.

## Where the time went

Two halves of the suite ran on two pairs of cores, with 4 workers each: 1,032 s and 300 s, without the two large
clusters. A plugin recorded each test's `getrusage`, and a sampler of `/proc` added the detached daemons. The cores were
98% busy or more in the first four minutes, so more workers or another order could not help.

| Tests | Count | CPU seconds |
| --- | --- | --- |
| `cluster/test_faults.py` | 22 | 994 |
| Loans, with `cluster/test_loan_return.py` | 15 | 258 |
| `store/test_start_gate.py` | 22 | 131 |
| `local/test_local_command.py` | 17 | 109 |
| The fault simulator and its planted bugs | 24 | 97 |
| All | 970 | 2,446, of which 1,748 in daemons |

The first guess was waits and polling in `up` and `down`. `down` takes 0.3 s. The real costs were imports, 4 CPU seconds
in each start, and idling: **three idle replicas use 0.4 to 0.5 core** here, two thirds of it in etcd, which serves 10
heartbeat commits and the followers' 40 reads each second.

## Options

| Option | Effect by itself | Kept |
| --- | --- | --- |
| The launcher imports before it forks, runs twice instead of three times, and `up` polls each 0.1 s | `up` of 10 nodes, alternately: 4.75, 4.73, 3.75 s before and 3.47, 3.70, 2.61 s after. CPU: 6.0 to 6.5 s, and 3.6 to 4.4 s | Yes |
| `GOMAXPROCS=1` for etcd | Idle CPU of three members in 5 s: 1.61 and 1.44 s, against 1.33 and 1.37 s | No: within the noise, and it limits a busy store |
| No system CA file while aiohttp is imported | 0.82 to 0.66 s for one import of the scheduler | No: it needs a changed environment around an import, and the launcher now pays it once |
| Fewer election polls | Not tried: failover would be slower | No |
| One replica below 8 cores, in tests with no fault in the store or the schedulers | With the launcher's change, the daemons of `test_refusal.py` went from 58 to 21 CPU seconds, and those of `test_executor.py` from 58 to 12 | Yes |
| 32 nodes for each core in the large `up`, not 125 | That test took 28 s with 250 nodes. 32 cores still start 1,000 | Yes |
| `gc.freeze()` after pytest's collection (b9aacc7, removed in 8fcd1d3) | 12.2 and 9.0 s, against 12.4 and 10.9 s | No: within the noise |
| Shared clusters | Not built. A start with one replica is cheap, and shared state would make tests depend on their order | No |
| Fewer seeds and fuzz examples on small machines | Not built: about 130 CPU seconds in all, and a result would depend on the core count | No |
| 26 fault scenarios move, unchanged, to `make test-slow` | About 1,000 CPU seconds; 13 minutes on 2 cores | Yes |

The fault tests alone were 41% of the CPU time and may not be shortened, so the target needed the last option.
`tests/slow.py` lists them in one table, because most are single cases of a parametrized test. `make test` keeps a killed
scheduler leader, a stopped store leader, killed victims, a paused pilot, and loans with a node cut off and with every
daemon stopped. Long outages and the series of random faults are left to the simulator there.

The last run of `make test` took **9 min 45 s**, and all 1,046 tests passed. The first installation adds 1 minute. Two
earlier runs took 8 min 25 s for 946 tests and 9 min 5 s for 1,027, with the three failures that end the next table.

## Failures under load

With autogroup scheduling the kernel divides the CPU between sessions. Each cluster has eight or more, while pytest,
its workers and their children share one. So clusters starve the tests that compute. Busy loops in pytest's own session
reproduced nothing; 60 to 90 of them in sessions of their own did. No case was a fault of the product.

| Test | Cause | Change |
| --- | --- | --- |
| `seeds_reach_every_kind_of_fault_and_work` | 56 seeds and 30 CPU seconds until the first feasible request, which only two profiles count | It skips the other profiles once only that count is missing: 13 of those seeds |
| `extension_does_not_interrupt_the_borrowers_tasks` | A pilot is `running` once it has nodes. Its process then took up to 35 s to start, and the loan can be offered for 7 s | The loan tests wait for the process first. Beside 60 busy loops the old test failed and the new one passed; beside 90, the new one also missed its window |
| `kernel_timer_kills_while_all_control_processes_are_stopped` | With `end_by_s`, the return margin leaves 2 s to attach and start the task. Beside 80 busy loops the agent ended the loan on time, before the task had started | None. Only a longer deadline would help, which changes a fault test's timing |
| `acknowledged_commits_survive_faults_under_load` | Beside three fault tests, its members shared pytest's session, and their surveys kept exceeding 1 s | Each member has a session, as in a local cluster. It then passed there in 88 s |
| `worker_command_survives_a_failover_and_ends_with_the_pilot` | A node was not clean after 1 s, so the handoff took a substitute and killed a second worker | That file's cluster waits 60 s before a substitution |
| `failed_start_keeps_only_the_logs_that_its_error_names` | It relied on a start too slow for the first readiness check | It stubs that check |
| `untrusted_certificate_is_named` | Its worker got 0.09 CPU seconds in 4 s, and the client's timeout is 2 s | None |

## What CI runs

`.ci/run` gained `test-slow`, so it runs every test that it ran before, and 200 simulator seeds, which are deterministic.
The other suites stay out: `test-fuzz` is random, `test-peers` installs unpinned packages, `test-slurm` and `test-faults`
depend on real time and system services, and `test-operations` creates accounts that must be able to run the checkout's
interpreter.

After Ctrl-C, pytest-xdist ended its workers before their teardown. The controller now marks its environment, and after
any unsuccessful run kills what has the mark: 0 of 93 processes remained, after SIGINT to the group or to pytest alone.

## Release 0.4.0

The suite had grown to 1,700 tests. With `taskset` on 2 cores of the development machine, whose load average ranged from 25 to 700,
`make test` took 19 min 25 s. On an idle VM with 2 cores it took 14 minutes even without the tests that need Hypothesis, a browser or
MPI, so load was not the cause. No single test dominated. The largest group was the simulator's planted bugs, with about 450 s of the
workers' 3,300 s.

About 95 more tests moved, unchanged, to `make test-slow`: second cases of parametrized faults, most planted bugs, and the older
stored formats. `make test` keeps the reclaim storm, the paused pilot and the race of an offer. It then took 10 min 50 s at a load
average of up to 400, and **8 min 6 s** on 2 cores of a VM whose other 30 ran benchmarks. `make demo` took 27 s there, with MPI.

Two tests failed in those runs for reasons of their own. One read a request's start latency before a slow node had reported it. The
other named `/tmp/a` in a command, which exposes the machine's file of that name if one exists.
