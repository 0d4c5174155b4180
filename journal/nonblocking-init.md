# An init that never waits for a file system

## The problem

The init of 0.3.1 had one thread, and that thread looked up the account, changed directory, searched `PATH`, waited for
each exec, and wrote and synced output. With a FUSE mount whose server is stopped:

| Case | 0.3.1 | Now |
| --- | --- | --- |
| `output_directory` hangs; a request for 2 nodes | `granted`, and no rank started | Both start |
| One task's working directory hangs | 7 finished neighbours ran twice; no time limit, no signal | Each runs once |
| An fsync takes 20 ms; 62 tasks a node have output | 4.1 s instead of 0.7 s, and 4 nodes emptied for 2 | As fast as with no delay; 2 nodes |

The same kind was in three more places: the agent's check of `output_directory` at its start, its `realpath` of that
directory, and its own log, which is a file on the shared file system in a Slurm holder.

## Starting a command

CPU time for `/bin/true`, parent and child together, from a process with the agent's imports, on a loaded machine:

| Option | CPU time | Verdict |
| --- | --- | --- |
| `posix_spawn` on the main thread | 1.4 to 1.5 ms | Blocks until the exec |
| `fork`, then `chdir` and `exec` in Python | 7.1 to 7.7 ms | The simplest, and five times the cost |
| `posix_spawn` of `env -C DIR PROGRAM` | 2.4 to 2.6 ms | Cannot tell `ESTALE` from the task's own exit code 125, nor when the exec has happened |
| A helper process that spawns | Not built | It would be the parent, so its own hang would stop the reaping; and one more address space to free in each handoff |
| **`posix_spawn` through ctypes on a thread** | 0.1 ms more than the first, and 0.07 ms for each other call on the thread | Chosen |

`os.posix_spawn` holds the GIL and has no `chdir` action, hence ctypes. The attempt tag, the descriptor limit and the umask
belong to the whole process, so two spawns cannot overlap freely. The main thread sets them and waits until the child
*exists*, which takes no I/O. It finds a child that has not executed yet in the thread's `children` file, and can then kill it.

On a real agent the price is higher than in that loop, because the two threads run with cold caches. The init's CPU time for
each start of `/bin/true` rose from 0.5-0.7 ms to 1.0-1.3 ms, in alternating runs on a loaded machine. The child costs about
1.3 ms beside that. Not tried yet: searching `PATH` and spawning in one call, and caching the encoded environment.

The main thread also waits up to 10 ms for each call. Without that wait, a frame of 62 launches would create 62 threads.
Threads stay until the close, because the exit of one fires the parent-death signal of its children.

A wrong guess: that a killed child always dies while its server hangs. A second lookup in a FUSE directory waits
uninterruptibly for the first, and the first may be an abandoned thread of the init. So an init that has blocked threads
exits 0.25 s after the close, and the proof is then its exit.

## Output

| Option | Why not |
| --- | --- |
| Writer threads in the init | A thread in an uninterruptible write or close keeps the namespace from being empty |
| Writer threads in the agent | Each forked keeper closes the inherited descriptors, and a close flushes |
| Pass the pipe to a helper that buffers in memory | The agent's crash would lose the result of a finished task, and a stopped agent would block commands at 64 KiB |
| One local file with punched holes | Needs `fallocate` on the run directory's file system, and deadlocks without it |
| Always `/dev/shm` | logind's `RemoveIPC` deletes a user's files there at logout, and containers give it 64 MB |
| **Local segments of 4 MiB, and a copier process** | Chosen. `/dev/shm` takes over only while the disk is full, which any task can cause through `/tmp` |

The first design sent a finished attempt's outcome at the handoff, with the expected size, and let readers wait for the copy.
That records a success whose output one more fault can lose. It was also needless: a pilot does not time out an agent that
answers `draining`. So the fence keeps such an attempt in `Attached.running` and postpones `OwnershipEnded`, while the node is
already clean. No message changed. The sync of a result directory moved to the copier too, where SIGKILL no longer repeats the task.

The spool is not synced, but it may survive a power loss that the unsynced result did not. A cell with unsaved files
therefore holds the kernel's boot id.

## Slow exits

An exiting process has already dropped its `mm`, so `/proc` shows no resident set for it. Progress is therefore its CPU
clock, and the estimate comes from the machine's `AnonPages`. `/proc/PID/stat` is avoided for live processes, because it waits
for a lock that an exec holds while it closes files. For one process of 20 GiB, the estimates at 0.2, 1.2 and 2.2 s predicted
an empty node at 3.17, 2.89 and 2.76 s. It was empty at 3.05 s.

There is no estimate until a tenth of the memory is free. Forked processes free their shared pages only with the last exit, so the first
few pages predict minutes, and the leader takes a substitute at once. With 6 GiB shared by 63 processes on each node, a request for 2
nodes killed a third task in 2 of 3 runs without this bound, and in 0 of 3 with it; the grant took 4.1 to 4.6 s. The estimates of the
failed runs were not logged: the cause is inferred from a substitute 0.35 s after the SIGKILL, without a quarantine.

The init is killed 2 s after the close, so a task that had called `exit` and was still freeing memory lost its result. The
init now spools what it knows after 0.25 s, with the exit code from `/proc`. That field reads 0 without ptrace permission,
which would be a false success, so the permission is tested first.
