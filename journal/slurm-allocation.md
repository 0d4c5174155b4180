# A cluster inside one Slurm job

**Problem.** A user without an administrator has a few nodes until a time limit, and other nodes in the next job.

## Layout

Three store members on node-local disks would have to be copied out before every job ends, and a SIGKILL would
lose acknowledged tasks. One member in the shared state directory needs no copy, and Slurm ends the job anyway
when its batch host fails. Only that option was built. Nodes are named by their index in the job, so the ledger
treats the next job's agents as restarts and does not accumulate every host that it has seen.

`flock` is local to a node on some parallel file systems, so a job claims the directory with an atomic symbolic
link, after `squeue` shows that the previous job has ended.

## `scancel` failed tasks

The first version passed its one `scancel` test. Repeating it showed a wrong result: in 1 of 4 jobs, 2 of the 16
tasks in all were recorded as failed with exit code -15. Slurm signals every process of a step, and a task's exit
reached the store before its agent handled its own SIGTERM.

- A SIGTERM handler in the containment's init costs nothing, but helps only if Slurm signals parents first, which
  we cannot rely on. Not built.
- Reclassifying exit code -15 misses tasks that handle the signal. Not built.
- Chosen: `agent run --hold-outcomes` holds a success for 0.1 s and a failure for 1 s, and reports it as `lost` if
  the agent is stopping by then. The same experiment then failed 0 of 32 tasks in 8 jobs, a small sample. This is
  a time bound and no proof, and it limits a slot to 10 tasks a second, so other agents leave it off.

## Orphans after SIGKILL

With `proctrack/linuxproc`, a child of the user's script outlived `scancel --signal=KILL`: it had been reparented,
so Slurm no longer found it. A watchdog shell now leads the command's process group, and kills the group when its
pipe from nodelease closes.
