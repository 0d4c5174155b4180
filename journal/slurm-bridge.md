# The bridge to Slurm

**Problem.** Slurm owns the site. We need nodes from it, must return them on time, and must hand chosen ones to an
urgent Slurm job, while either side can restart. [slurm-congestion.md](slurm-congestion.md) has the choice of
single-node holders.

## No state of its own

A bridge that records its submissions cannot know whether an `sbatch` that timed out took effect. This one counts
what `squeue` lists under its job names, and after any call that changes jobs it decides nothing until it has a new
listing. A duplicate is then only a surplus, which the ordinary rules cancel. The scheduler's side is one call
whose request and answer are complete states.

Two orderings matter. A holder counts as ended only by a listing that began after the scheduler showed its node,
or a node that has just joined would be dismissed. A holder that has joined and left is not counted as still coming.

## A script must run at most once, and a refusal must be true

| Option | Flaw |
| --- | --- |
| Free the nodes, then `sbatch --nodelist` | A script that Slurm rejects has killed tasks for nothing. A crash around `sbatch` can run it twice |
| End the holders, then submit | Any waiting job can take the nodes in between |
| The scheduler refuses at its cut-off, as for a command | The job may have started just before the bridge died |
| **Submit it held, record its id in the ledger, free the nodes, release that id, end the holders** | Two more calls, and about 0.15 s before the first kill |

Only the last was built. From the commit on, the scheduler waits for the bridge, and the client's `unavailable`
covers a bridge that is down. `refused` is reported only for a job that has ended without ever having had nodes.
`--deadline`, set to the start limit plus the time limit, makes Slurm itself drop a late job.

## Loans

Slurm's `--time-min` and `--test-only` gave wrong windows in a first trial, so the bridge reads planned starts from
`squeue` and asks for an explicit time limit. We first meant to pass the return time to the agent as a wall-clock
time. With `--deadline`, the job's own end is already before the planned start, so a loan's holder is an ordinary
holder with a shorter limit. The price is `loan_slack_s`, the rounding to minutes and the agent's 10 s: a
30-minute window lends at most 27 min 50 s.

Waiting ordinary holders are not cancelled when loans are submitted. If the loans could not start, the ordinary
ones would lose their age in Slurm's queue at each attempt. Both kinds may start, and the excess is then released.

## What the real Slurm showed

- With `poll_interval_s` equal to the interval between calls, every call was a listing, and the pool never grew.
- A preempted holder used all 50 s of its notice although no task could finish, and Slurm's job waited for that.
  The notice is now cut to `reclaim_grace_s`.
- After SIGKILL, `slurmctld` had not saved job starts that were 6 s old. It killed those holders and **started the
  same array ids again**, possibly on other nodes. We had taken a job id for a unique holder; an ended holder is now a pair
  of node and id.
- Holders killed by `scancel --signal=KILL` end as `FAILED`, like an agent that cannot start, and their nodes were
  avoided for 10 minutes. Now only a holder that was never seen in service counts.
- `sinfo` rejects `--all` together with `--partition`.
- A comment can contain line breaks, so a user could have forged a row of `squeue`'s output, and a root bridge would
  have cancelled the job that it named. Fields now end with a random string.
- Holders in steps get SIGTERM on every process when the grace starts. A batch script with `--signal=B:USR1@0` gets
  one signal, to itself, and never before its time limit. So the agent is the batch script.

The fault simulator ran 934 seeds with holders. Three failed its last check because the model replaced a dismissed
holder too late, and none showed a fault of the scheduler.
