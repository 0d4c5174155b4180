# Batch scripts without Slurm, dependencies and arrays

## Problem

A beamline's existing script, submitted as a command, ran once on each node, ignored its `#SBATCH` lines and succeeded. Making it work took
`--once`, retyped options and a hand-written `srun`. Facilities submit such scripts as text over HTTP, and chain them from a process that polls.

## Where a script is translated

| Option | Outcome |
| --- | --- |
| In the scheduler only | `nodes` and `walltime_s` would be optional in every request, but the overload screen and the client's `unavailable` answer read them |
| In the client only | No HTTP |
| One function without I/O, which the SDK and two endpoints call | Chosen. The result is an ordinary `--once` run, so planning, failover and restarts need no change |

The client learns whether a bridge exists from the clock reading that precedes every request, so that costs no further call. The
script travels compressed in a variable of the command. The quotas, the digest of a retry and the deletion at the run's end then cover it
without new code. The stored argv is `INTERPRETER NAME ARGUMENT...`, so the program check rejects a missing interpreter before a task is killed.
The scheduler adds the runner only in the Grant. An agent that lacks it fails the run, instead of running the script without its variables.

The runner and `srun` start through `env -S`. A `sh -c` in their place drops `BASH_FUNC_module%%` under dash. Exported functions for `srun` would
survive the `/etc/profile` of `bash -l`, but `srun ... & kill -USR1 $!` would then signal a subshell. `BASH_ENV` restores `PATH` instead.

## What `nodelease exec` could not stand in for

| Slurm | `nodelease exec` | A script that would go wrong |
| --- | --- | --- |
| Any number of tasks | The same on each node | `-N 2 -n 3` |
| Every task reads the input | The first | `srun bash <<END` runs once |
| The tasks of a node see all its GPUs | A share each | `set_device(SLURM_LOCALID)` |
| A step waits for free CPUs | It starts at once | A loop of `srun --exclusive ... &` overloads the first node |

The first three are options of a step now. The last is a directory of locked files on the first node, which a killed `srun` leaves by itself.
A waiting `srun` polls it. One lock for a queue would be cheaper, but a step at its head could block one that it depends on.

Twelve scripts ran under a real Slurm 22.05, and their files and exit codes are the expected values of the tests. One line was removed:
Slurm refuses `srun -N 2` in a job of three nodes and six tasks with two on each, and nodelease starts four tasks.

The runner's imports take 64 ms of CPU time before the script's first line, and those of `srun` 134 ms (one reading each, on a loaded machine).
About 50 ms of either are msgspec and the package's `__init__`.

## A step that nodelease cannot start

`srun --hint=nomultithread ./app; echo finished` printed an error and succeeded, after tasks had been killed for it. Under Slurm the step runs.

| Option | Outcome |
| --- | --- |
| Accept such options | A binding or a time limit that is ignored silently |
| Fail the run at the script's end | The runner would have to stay as the script's parent, and later lines would work on missing results |
| Scan the script at its submission | Only a shell can expand `srun $OPTIONS`. Chosen for literal options, because no task is killed then |
| `srun` kills the script | Chosen for the rest. With SIGKILL, because a trap can turn any other signal into exit code 0 |

`--ignore-sbatch` reaches `srun`, so that no script needs an edit. That needs the list of Slurm's options without a value, or
`srun -v python scan.py` would run `scan.py`. `scancel` is supplied only to fail: Slurm's would cancel the job whose id equals our `SLURM_JOB_ID`.

With a killed agent, `srun ./app; echo finished` succeeded too, and `--requeue` did nothing: `srun` sees the closed connection before the leader
declares the loss, and a `--once` run ends with its first node. Killing the script would make that kill the first failure, which allows no restart. So
`srun` waits for the leader's decision, and kills the script only after 60 s, as when just the step server has died.
`nodelease exec -- ./app; echo finished` under `--once` had the same false success, and so had `mpirun`'s remote shell. Both now wait too. Failing
every such run with a lost node would be wrong for a node that dies after the last step, and the leader knows nothing of steps.

A shared input went in lockstep, so `srun ./solver < input` hung once the pipe of a rank that does not read was full. Each rank now has its own queue.
A spool file would lift the limit of 64 MiB, but `yes | srun ...` would fill the disk.

## PSI/J

A subclass of PSI/J's `BatchSchedulerExecutor` would start our command line for each poll, and read exit codes from files. The executor instead
uses the SDK, and submits a script so that PSI/J's own `srun` and `mpirun` launchers work. `tests/peers/run_psij_suite.py` runs the tests of PSI/J 0.9.11 that take an executor, with four
launchers: 72 pass, and 8 skip themselves for the launcher or for the executor's name. They are in no suite, because its package lacks their helper modules.

## Dependencies and arrays

A blocked job is `queued`, because clients of 0.5.0 reject a new state, and its record lists its blockers. The end of a run changes its
dependents in the same commit, so a failover has nothing to repair. That commit is the one after which clients see the end: dependents
first started while a log was still syncing. A failure walks the graph in a loop: a chain of 3,000 would exceed the stack.

| An array as | Cost |
| --- | --- |
| Jobs that the client submits | Not atomic, and no HTTP |
| One record that creates its jobs lazily | `show` and `--after` cannot name a job that does not exist yet |
| One record with the command, and a small record for each job | Chosen. 1,001 jobs store one environment, and `wait`, `cancel` and `--after` of the array are those of a job |
