# Snakemake jobs

**Problem.** Of all interfaces, Snakemake was the slowest by two orders of magnitude. Each job is a new
`python -m snakemake`. These are the parts of one job that does nothing, on a shared machine, so only their proportions
count:

| Part | Time |
| --- | --- |
| Importing `snakemake.cli`, of which this plugin is 0.06 s | 0.75 s |
| Parsing the Snakefile and running the job | 0.08 s of CPU |
| Waiting at exit for the `threading.Timer` of Snakemake's rate limiter | 1 s |

**Change.** A worker imports Snakemake once and forks for each job, so no state passes from one job to the next. The
first guess was that the import is the whole cost, but with the fork alone a job still took 1.2 s, with 0.08 s of CPU.
That led to the timer. Cancelling it after `main` returns gave 0.15 to 0.3 s. A job whose command does more than start
Snakemake still runs under `sh`. The cost is an idle Python process in each slot.

`benchmarks/interfaces.py`, with 16 slots on 5 cores of a shared machine:

| Run | Before | After |
| --- | --- | --- |
| 32 jobs, alternately | 14.8, 16.1, 15.7 s | 9.1, 8.7, 9.3 s |
| Jobs finished of 10,000 in 60 s, one run each, on separate cores | 87 | 765 |

A small workflow gains less, because each slot still imports Snakemake once. The next gap is Dask on `Executor`, at 0.4
of the executor's own rate. The likely cause is its limit of two calls in flight for each slot; a higher one would
hold more intermediate results in memory, and was not tried.

Reading the interface's source also showed that it empties its list of active jobs during each status check, so Ctrl-C
at that moment cancelled nothing. The executor now keeps its own set.

## How much is ours

At 10,000 jobs the rate was still 33 a second, and we assumed that the jobs were the limit. They are only for small
workflows.

**The main process.** With 10,000 ready jobs it spent 88% of its time in Snakemake's job selection, and at most 4% in
this plugin. The greedy selector reads every ready job for each one that it selects. A larger `--jobs` makes that worse:
with `unlimited`, no job had finished after 70 s. `--scheduler-subsample 500` bounds it, and is now the advice. On 4 cores of a shared
machine, 640 jobs had then finished after 50 s, against 226 after 45 s, with the 3 slots as the likely limit (one run each).
A whole run of 10,000 with it was not timed.

**A job**, in CPU time on one core of a shared machine:

| Part | Time | Whose |
| --- | --- | --- |
| The interpreter's exit. It clears every module, which after a fork copies every page | 70 to 85 ms | Ours |
| Parsing the arguments. ConfigArgParse scans all 160 options twice for each of them | About 45 ms | Snakemake's, under any remote executor |
| The fork, the Snakefile, the DAG and the shell | About 50 ms | Mostly Snakemake's |

| Option, in one series of runs | A job | Page faults | Verdict |
| --- | --- | --- | --- |
| Before | 193 to 204 ms | 13,000 | |
| Remove the preloaded libraries from `sys.modules` at the exit | 154 to 160 ms | 7,700 | Chosen |
| Snakemake's own modules too | 127 to 133 ms | 7,200 | A Snakefile's globals are those of `snakemake.workflow`, so a file that it leaves open would lose its buffer |
| `os._exit` | 100 to 118 ms | 4,600 | The same |
| The chosen one, and warm the parser and the tokenizer before the fork | 145 to 178 ms | 7,800 | No clear gain |

Not built: replacing Snakemake's parser at run time, and running a rule's shell command without Snakemake. The second
could reach the local executor's rate, but it would repeat Snakemake's handling of environments, shadow directories and
incomplete outputs.

1,500 jobs with `--jobs unlimited`, 16 slots on 8 cores of an idle VM, alternating: 28, 37 and 30 a second before (each
stopped at 40 s), and 38, 38 and 39 after. Snakemake's local executor, which starts no Snakemake for a job, ran 90, 104
and 90.

## One failure in 13 runs

The reclaim test failed once while the adapter was written, and its log was lost. **The cause is not found.** What was
ruled out:

| Guess | Test | Result |
| --- | --- | --- |
| A kill leaves a half-written file in `.snakemake` | `strace` shows that a job changes only its outputs and their incomplete markers there. A job was started on each state that a kill can leave: an empty marker with and without an output, and an output without a marker | All succeed, with the right output |
| A kill at some other moment | 11 workflows under constant reclaims with grace 0 and 0.3 s: 143 jobs, 283 killed attempts | No failure |
| A timeout or failover on the overloaded machine | 13 workflows during 25 faults: the pilot killed or paused, and an agent or either leader paused, for 2 or 13 s | No failure |

One explanation remains that needs no bug. Every job imported this plugin, and through it the SDK, from an editable
install, and that working tree took several commits and rebases in the 11 minutes in which the test ran. A job that
starts during a rebase fails on import. That is an inference from the commit times.
