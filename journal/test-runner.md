# One queue of tests, each on cores of its own

## Problem

CI took 35 to 40 minutes and refused three of five submissions. Six targets ran in sequence from four environments. Workers
were counted, but their processes were not, so assertions on wall time measured the other tests. A script without a verdict ran
up to three times, and a third of the expected failures accepted any exception. The promise check, the peers and Slurm ran only
by hand.

At 0.5.0, on a busy machine of 32 cores, the 2,989 tests took 5,900 s of the workers' time and the 486 scripts 13,700 s. In that
run the repetition hid a race in the clean-up of one script.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Fewer workers, and the mark `exclusive` | Each earlier remedy of this kind made CI longer | Removed |
| 16 workers with two fixed cores each | 19,600 s of work over 16 workers is 20 minutes, before the peers and the installation. A test of 64 nodes gets as much as a unit test | Not built |
| A scheduler for pytest-xdist that knows each test's cores | The controller gets only test ids, not marks | Not built |
| One worker for each core, and a file lock for each core | Before most scripts had moved, 3,709 tests took 17.4 minutes and 23,900 core-seconds, beside other work at load averages of 100 to 210 | Chosen |
| A checked-in file of durations for the order | It would change with every test | Not built: the widest tests start first, then those with the mark `slow`, and thousands of short ones fill the tail |

Tests of the whole machine run last. At the front they would wait for the longest test that another worker has already begun,
while every other core idles.

An environment inside the checkout cannot serve tests that switch accounts, because the checkout may be private. `.ci/run`
copies the work tree to a public directory instead of installing the wheel there, so that CI and a developer run the same editable
installation. One test installs the wheel. One environment costs pytest 9, which Parsl's own tests do not load.

## What the first runs found

Ten tests failed in the loaded run above. The load explains at most five.

| Cause | Tests |
| --- | --- |
| A wrong answer of the product | `usage` omitted a notice until its end was recorded |
| A test that a new contract had outdated | The logins (a repeated option), a planted bug that no longer took effect, a peak memory |
| A seed that CI had never run | 816 of the oracle, which 0.5.0 fails too |
| The host's speed | The program check's 0.25 s, a set-up of 8 s, the emulated guest, and probably two scripts on one core |

The promise check in CI keeps the load and the concurrent faults, but has 12 control faults and only the checks of order. Its
coverage assertion matters: after the client's retries were redesigned, the user who delays calls no longer delayed any to the
leader, and only the count of delayed calls showed it.

## Still dependent on the host's speed

These have limits of a few seconds for real processes: `test_urgent_answer`, `test_silent_nodes_get_substitutes`, and the set-up of
one test in `test_starvation`. None failed in the loaded run. The timed forms of a refusal at its deadline and of the beamline's
trigger are in the release suite.

## A search for races

CI runs once, so a rare race refuses a good commit. Repetition found little: two runs of the 314 newest tests on two loaded cores had
one failure. So the tests were also read, and run with delays in a copy of the source.

| Method | Found | Change |
| --- | --- | --- |
| Reading the runner | Eight Hypothesis tests, the module `random` and the hashes of strings differed in each run. The build backend had no pin | `--seed`; the release suite draws fresh examples; `PIP_CONSTRAINT` |
| Reading the tests | With `--once`, the other ranks may be `starting` at the grant. PSI/J wakes a waiter before its callback. A pilot explains a wait differently before its first allocation. A daemon reported a reload before its children had been sent it. None was reproduced | Each test waits for that state. The daemon sends first |
| Loaded runs | Parsl's own tests allow 5 to 150 ms for a start. A TLS handshake that exceeded 2 s made a call watch another replica. The scan series needed 66 s instead of 60, and a batch of seeds 278 s of its 300 | Parsl's durations are scaled, with equal ratios. That handshake has no timeout. The other two have longer ones |
| Stopping pytest's worker for 0.5 s about once a second, in two runs of 1,102 tests, most with mock servers | A poll of the leader counted as a gathered call | It is not counted |
| 150 ms for each message to the leader, 1 s for a pilot's start and 100 ms for each spawn | `local up` returned while new nodes were still `draining`, and four tests expect them to be `free`. A documented example missed its 10 s, but only behind 100 such spawns | `local up` waits for their first proof |

## The first run of the release suite

It ran at `d973b37f` for 22 minutes, beside other work, without the scripts and the tests of 1,000 nodes. Of 193 tests, 187 passed.

| Failure | Cause | State |
| --- | --- | --- |
| The promise check | No violation, but no delayed call to the leader | The test is corrected |
| The guest kernel | It had one core and timeouts of 60 s, and was ended by hand | The test is corrected |
| Short deadlines, seed 1496331210: all 1,009 requests were granted, but the gate found an `unexplained_loss` | An attempt ended while a service host was cut off, and its node's disk was replaced 7 s later. In a replay of the seed, its pilot ran on that host, which was reachable again only 1.4 s before the disk was lost. So this is the stated limit: no witness survived. The gate did not know which pilots were unreachable | The gate now excuses exactly that sequence |
| A transfer through an unprivileged bridge repeated 12 tasks, where 10 are allowed | Probably a substitute for a slow victim, a known issue | Open |
| 1 of 2,000 fresh seeds of the oracle, 452557775 | A feasible request is refused while a node empties, as in seed 816 | A known issue |
| 2 of 1,500 fresh seeds of the simulator | 396993733: a right restart after a node's death, which the checker rejects because the event names no removed holder. 82398340: a failed rank's node died before its report, and the world got its SIGKILL just after the bound of 2 s | The event now names a removed node, which also fixes seed 181 at `9d7bd43c`. The second is open, and later changes of timing hide it |

## Two cores

The first `make test` on 2 cores was stopped after 22 minutes, at 41%, with 13 failures. Eight tests gave a node `tmp_path`, which
is private when `TMPDIR` is `/tmp`; CI's `TMPDIR` had hidden that. Five met four clusters at once and a busy disk, where a commit
took over a second. A cluster now takes two slots on a small machine too, and about twenty modules moved, unchanged, from `quick`
to `ci`.

## The release suite of 0.6.0

It ran whole at `3bbdc90a` in 43 minutes on 32 cores, of which four had other work for the first minutes. Of 403 tests, 395 passed, among them the promise checks, the upgrades and the
three failures on 1,000 nodes. The source then got two fixes, for the first row and the last.

| Failure | Cause | State |
| --- | --- | --- |
| Faults without rest, in three clusters: 16 of 2,251 large requests and one of 1,456 in bursts were missed. The gates passed | 10 of the 17 overlapped a fault of the leader's port, MTU or packets | [The rule was narrowed](gray-fault-latency.md), and [the test ran again](short-deadlines.md#3000-requests-on-the-source-of-060) |
| The fourth cluster | The harness listed a pilot that exited before its fault | The harness skips such a pilot |
| Apptainer, in one of seven checks | A submission was `unavailable`, because the check of its result directory took over 5 s in the emulated guest | Open, and not traced further |
| A transfer through an unprivileged bridge repeated 12 tasks, where 10 are allowed. The gate passed | One node was emptied needlessly, as in the first run | Open, and not traced. It is too rare for a strict expected failure |
| 1 of 2,000 fresh seeds of the oracle, 3138998792 | A reservation is accepted although a pilot's minimum keeps the only node outside a maintenance window | [Fixed](bugs/reservation-counts-node-that-a-minimum-keeps.md) |
| 1 of 1,500 fresh seeds of the simulator, 2505146921 | An urgent resize replaced a lost node. It made a healthy node reclaimable as its surplus, and then the lost one too | Fixed: the lost nodes come first |

## The release suite after the fixes by cause

It ran whole at `cbf154ef` in 40 minutes on 32 cores, which other tests shared for most of that time. Of 441 tests, 399 passed, 32 failed as expected, and 10 failed.

| Failure | Cause | State |
| --- | --- | --- |
| Faults without rest, in three of four clusters: 13 of 3,000 large requests were missed, and none of 2,198 in bursts. All gates passed | In 9, faults of the leader and of the store overlapped or followed each other. In 4, a node's mount hung as its rank was to start | Open, as known issues |
| Short deadlines: 1 of 1,000 was `unavailable`. The gate passed | A granted node was paused while the request was open | Open, as a known issue |
| `one_reachable_replica`: two resignations, and no miss | [The first successor was unreachable too](bugs/leader-resigns-for-unreachable-follower.md) | Open, as a known issue |
| A lost service host stalled a call for 3.33 s, where 3 s are allowed | Not traced. 12 further runs took 2.14 to 2.32 s, and 12 with the source of `c251ae6c` 2.12 to 2.40 s | Open. It is too rare for a strict expected failure |
| The three failures on 1,000 nodes: the storm had 26 victims instead of 25 | The test's smallest job keeps its planned start, as the manual says, so the borrower grew by nodes that were no loans | The jobs have priorities, and the test has passed once |
| A check on a real Slurm lost its temporary directory | Inferred from pytest's source: nested runs reuse a directory's number, and the earlier one removes the later one's lock | Nested runs keep their directories |
| 2 fresh seeds of the oracle, 3177859935 and 3034389177 | The oracle expected a job to yield for optional nodes. In the second, another preemptible job ended in time by itself | The oracle is corrected |
