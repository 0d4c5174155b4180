# The inherited environment and umask

## Problem

A command got the submitter's `PATH` but not its `LD_LIBRARY_PATH`, so `module load` was half applied. It got the agent's
umask, so a user with 077 got world-readable results. An environment has 2 to 50 KB, holds secrets, and differs between
two shells of one user.

## Options

| Option | Result |
| --- | --- |
| Merge it into `environment` | It becomes content, so a repeated key from a new shell is a conflict. `task resubmit` copies it into each spec, which viewers read. JSON cannot carry a Latin-1 value |
| A table of environments, to which tasks refer by digest | The least space, but a second stored structure with its own snapshots, archive and garbage collection |
| One compressed field beside the content (chosen) | The scheduler and the pilot only copy bytes. The init decompresses it, and caches the result |

A queue stores the field once for each block of up to 1,024 entries. With 5 KB of incompressible variables, 10,000 tasks
take less than 10 bytes each. Merging blocks only removed consecutive duplicates, and ignored their size: two shells that
submit alternately would have put 1,024 environments in one page. A block now has each once, and at most 256 KiB of them.

Each `Launch` and `Grant` still carries its own copy. Sending it once for each session would save about 2 KB a task on
the wire, and has not been measured.

## Keys from before the upgrade

Release 0.3.1 hashed `PATH` into a submission's digest. The manual's Slurm job repeats one key in every job, so it would
have failed after the upgrade. The pilot therefore computes a second digest, with the inherited `PATH` as content. Ids of
runs are not converted: repeating one across the upgrade is a conflict, which starts nothing twice.

## What is omitted

The client omits variables that describe its own machine or run, because only it knows what the user named in
`--export`. `RANK`, `WORLD_SIZE` and `MASTER_PORT` are forwarded: a user's own `RANK` that silently vanished would give a
wrong result, and a run's own values override them anyway. `TMPDIR` is omitted only under a private directory, where
forwarding it would name the machine's entry and so share it between owners.

## A wrong guess

For an urgent batch script, the first version put `SLURM_UMASK` into the exported variables. On a real Slurm the job then
had the bridge's umask, because `sbatch` overwrites that variable with its own. The bridge now runs `sbatch` under the umask.
