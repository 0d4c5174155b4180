# A command sets its own limits

## Problem

`posix_spawn` has no action for a resource limit or the umask. So the supervisor took the command's values, called it, and restored its own once it
had found the child. Limits belong to the whole process, and the supervisor serves two owners at a handoff. With 250 tasks, or a submitter's
`ulimit -n 64`, no descriptor was free below the limit. The search for a blocked child then never ended, and the next owner's `getgrouplist`
silently returned only the primary group.

## Options

| Option | Verdict |
| --- | --- |
| Keep the long-lived descriptors above 1,024 | Eight more system calls for each start, and a limit of 64 still leaves too few. Not built |
| `prlimit` on the child after its exec | The program may already have read its limit. Not built |
| A wrapper program, such as `prlimit(1)` | A second exec doubles the cost of a start. Not built |
| `chdir` in the calling thread, and the rest in the child | Where `/proc` is not private, `/proc/self/fd/N` would name the supervisor's descriptors. Not built |
| **The chain of `makecontext` calls that starts an init** | Kept. Both now share `child_calls.py` |

The chain had been rejected before, because it cannot stop at a failed `chdir`. It can: the child shares `errno` with the calling thread, and its last
call before the exec copies `errno` over the null pointer that ends `envp`. A zero changes nothing, and any other value makes `execve` fail with EFAULT.

A wrong guess was that a prepared context can run twice. On x86-64 its return path overwrites the first word of its stack, so each start calls `makecontext` again.

## Cost

4,000 starts of `/bin/true` on one core, three alternating runs: 600, 598 and 595 µs of CPU time each with `posix_spawn`, and 622, 580 and 660 µs now.

The child closes the supervisor's descriptors with `close_range`, so agents need Linux 5.9 instead of 5.4, and no longer glibc 2.29. The former
fallback closed only those below 1,024.
