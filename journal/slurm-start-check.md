# Asking Slurm whether a script can start

## Problem

The bridge judged each node alone, from `scontrol show`. On unconnected switches, with `--switches=1`, and without its license, a script
killed four tasks and was then refused, although two of those cases had a suitable pair of nodes. A missing interpreter or output
directory killed tasks too. Each earlier fix had imitated one more rule of Slurm's.

## Options for the nodes

| Option | Verdict |
| --- | --- |
| Imitate the topology plugins | Not built. Tree, dragonfly and block each have their own rules, which change between releases |
| Release the real job before the kill, and read its `Reason` | Not built. It is the only test that covers accounting limits, but Slurm would preempt the holders at once, without their notice |
| Pin the request to the answer of `sbatch --test-only` | Not built. Every site would lose the cheapest victims and the substitutes |
| **Ask within the obtainable nodes, and widen the answer** | Built. One question on a uniform site, and one more for each other type of node |

The answer is widened to the largest switch that contains it or, with `--switches` or blocks, to the leaves that it touches. The scheduler
lists the nodes that it has already chosen first, so a repeated check confirms exactly those and does not move the request. The scheduler's
core and its records did not change: the result is still a list of excluded nodes.

What the source of 22.05 and 24.11 showed (`job_start_data`, `job_test_resv`):

- The estimated start is useless. A holder that is not preemptible puts it at that holder's end, which hides any other cause. Only the error
  and the node list count.
- With `--nodelist`, a reservation only moves that estimate. With `--exclude` for all other nodes it is an error.
- Licenses also only move the estimate, and a partition's state is ignored. So the bridge still reads both from `scontrol show`.
- A magnetic reservation is tried only by the scheduling loop, so each needs a question with `--reservation`, which also checks the user's access.
- The test counts against `MaxSubmitJobs` beside the held job. That error is no verdict, and the script goes on unconfirmed.
- The limits of accounts and QOS on running jobs are not applied. Slurm has no command that tests them.

## Files

A check on the bridge's host would refuse valid scripts and pass invalid ones, because nodes have other files. The scheduler's check of a
program does not read the script. So the bridge runs a shell with `srun --overlap` in one holder, as the script's user, concurrently with the
question. From 23.02 on Slurm creates an output directory, and the nearest existing one must then be writable.

## The deadline

The wrapper compared the bridge's wall clock with its node's, so a script started late if the bridge was ahead and then failed.

| Option | Verdict |
| --- | --- |
| Modification times in the shared directory | NFS uses the server's clock, but Lustre the client's |
| The wrapper asks the bridge for the remaining time | Exact, but it costs a poll, and no script would start while the bridge is down |
| **The scheduler converts the deadline to each node's monotonic clock** | Built. It already does so for every command. The permit also has the kernel's boot id |

## The walltime

A script of 12 s with a walltime of 5 s succeeded, because Slurm's limits are whole minutes and are checked every 30 s. After
`scontrol update EndTime=now+5`, SIGTERM came after 27 s. A timer in the wrapper had been rejected because it would kill an extended job.
It now asks Slurm for the limit and the run time when it expires, and kills nothing without an answer. A script that saved its state at Slurm's
SIGTERM needs `--signal`.

## A sync that hangs

A finished task runs again if its output is not durable when a script needs its node. Reporting the result anyway could lose the output, a
substitute would kill running tasks to save a finished one, and a refusal would let one hung file system block urgent requests. Slurm kills the
process that syncs before it starts the next job, so the repeat stays, and the guarantees say so.

That is inherent. At the script's start no process of the holder exists, and the hung file system has confirmed nothing, so nobody can later tell whether the
output is whole. Only three ends remain: a result without its output, a repeat, or no start. The repeat is the one that a pilot's task must tolerate anyway.
Sending the output to the pilot instead has no bound in size, and does not cover a result directory.

## A directory with the job's id

A Prolog may create a directory that is named after the job, so that one is not checked. `scontrol` has already replaced `%j`, and searching its path
for the id also skipped `run-7/` for job 7. `squeue` shows the pattern, and is now asked if the id occurs.
