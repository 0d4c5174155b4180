# Ending 300 holders at once

**Problem.** In a first trial on Slurm 22.05.8, a job for 300 of 1,000 nodes preempted single-node jobs. It started
after 40 s, and about 950 jobs were killed. With multi-node jobs it took 5 s. If the cause was the number of jobs
that end, one holder for each node could not work.

## The cause

The log was full of failed sends, so we first suspected the controller's limit of 256 threads, or `munged`. Those
are symptoms. `sdiag` after a reproduction showed 608 scheduling passes of 69 ms, which is 42 of the 44 s, and
`MESSAGE_EPILOG_COMPLETE` waiting 6.5 s on average. The source explains it:

1. Each job's end wakes the scheduling thread (`_slurm_rpc_epilog_complete`), and by default nothing spaces its passes.
2. A pass holds the write locks of jobs and nodes. For the waiting job, `_run_now` in `select/cons_tres` removes
   preemptible jobs one at a time and tests the whole selection after each, so its cost is jobs times nodes.
3. The messages that would free the nodes need the same locks, so about one gets through for each pass. Their
   senders time out and send again: 1,280 completions for 838 jobs.
4. After `KillWait` plus `MessageTimeout`, 12 s in the trial, `select_nodes` may preempt again. The first victims are
   still completing, so it takes new ones. That gave the waves every 12 s.

So the cause is the search for victims, repeated for each exit. The exits themselves are cheap. Steps 1 and 4 are
the same in the source of 26.11.2, which we did not run.

## Options

`benchmarks/slurm_release.py`: 300 of 1,000 real `slurmd`, sleeping holders, `KillWait=2`, until the urgent script
runs. These runs had 14 cores of a machine that other work was loading, so compare the counts, and the times only
by their magnitude. Each figure is one run.

| Case | Holders | Seconds | Nodes ended | Passes |
| --- | --- | --- | --- | --- |
| `preempt` | Single-node; Slurm chooses | 44 | 842 | 608 of 69 ms |
| `grace` | The same, with a notice on which they exit | over 100 | 626 | |
| `preempt_timeout` | With `MessageTimeout=60` | 64 | 373 | 240 of 252 ms |
| `preempt_defer` | With `defer` | 8.1 | 300 | 10 of 315 ms |
| `grace_defer` | With a notice and `defer` | 5.4; 28.6 under heavier load | 300; 541 | 8 of 329 ms; 25 of 826 ms |
| `grace_defer_timeout` | With all three | 6.0 | 300 | 8 of 353 ms |
| `preempt_linear` | With `select/linear` | 6.0 | 300 | 66 of 36 ms |
| `preempt_10_nodes` | Of 10 nodes; Slurm chooses | 1.1 | 300 | 32 of 11 ms |
| `preempt_named` | Single-node; the job has a `--nodelist` | 7.8 | 300 | 44 of 51 ms |
| `grace_named` | The same, with a notice | 6.3 | 300 | 244 of 13 ms |
| `exit` | Not preemptible; they exit at once | 2.5 | 300 | 281 of 4 ms |
| `exit_paced` | The same, 50 a second | 6.1 | 300 | 308 of 2 ms |
| `exit_10_nodes` | Of 10 nodes; they exit at once | 3.6 | 300 | 32 of 6 ms |

- **A longer timeout alone** only delays the second wave. **`defer` alone** removes the repetition, but on an
  overloaded controller the nodes still took longer than 12 s, and the second wave came. A site needs both, and
  Slurm's default `KillWait` gives 40 s.
- **Paced release gains nothing.** It has as many passes, and adds its own duration. It cannot apply at all when
  Slurm preempts. It stays in the benchmark and not in the bridge.
- **Multi-node holders** make Slurm's own preemption cheap, with a tenth of the jobs to search. But a holder ends as
  a whole: shrinking a job is no fence, and works only once without the accounting database. An urgent request would
  have to take whole groups, which gives up the choice of the cheapest nodes, and up to 9 nodes too many. With named
  nodes they were no faster, so the bridge does not have them.

**Chosen:** single-node holders, released at once, and an urgent job that names its nodes, which makes the search
short. For preemptions that Slurm decides, the site must space its passes. The trial saw no congestion up to 400
nodes, though it preempted only 30 there, so the bridge warns above that size.

## Spaced passes in place of `defer`

`defer` also delays an urgent script by up to `batch_sched_delay`. `sched_min_interval` counts from the end of a pass, so it leaves the
locks free for that long, and the pass that the last holder requests still follows at once. On an idle VM with 32 vCPUs, one run each:

| Case | Seconds | Nodes ended | Passes |
| --- | --- | --- | --- |
| `grace_defer` | 9.0 | 300 | 11 of 535 ms |
| `grace_spaced`, with 0.2 s | 7.0 | 300 | 9 of 496 ms |

The manual now recommends the second, and the bridge accepts either. The times of the first table include a cost of the benchmark
that is [gone now](slurm-start-delay.md#causes): `exit` takes 0.7 s for 300 of 340 nodes.
