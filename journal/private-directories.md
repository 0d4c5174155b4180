# Private directories, pids and host names

## Problem

Every grant had a new PID namespace and nothing else of its own. Pids restarted at 2, so with `part.$$.tmp` in a shared
directory 10 of 16 tasks succeeded with another's result. A killed task's files in `/tmp` and `/dev/shm` and its System V
segments stayed for the next owner, and Open MPI then failed on another user's `ompi.2`. On a local cluster all nodes
had one host name, which broke three of the four ways to start an MPI program.

## Pids

The init writes a random number to `ns_last_pid`, which belongs to its namespace. Disjoint ranges for each node would
need a coordinator, and 32,768 pids do not divide among 4,000 nodes. A random start gives what separate machines give.
After it, 0 of 16 results were wrong.

## Temporary directories

An empty `/tmp` is easy. The difficulty is that people work there: a local cluster's state, pytest's directories and a
user's `cd /tmp/work` must stay reachable, and a result that is written there must not vanish. Only the last option was built.

| Option | Why not |
| --- | --- |
| Set `TMPDIR` only | Programs that name `/tmp` or `/dev/shm` still leak |
| Delete the owner's files at the handoff | It is on the critical path, and on a shared machine it deletes the user's other files |
| An overlay on the machine's `/tmp` | A write to `/tmp/work/result` is copied up and silently lost |
| Symbolic links to a hidden mount of the machine's `/tmp` | `getcwd` then differs from the submitted directory |
| Bind-mount every existing entry | The cost grows with the entries times the nodes, and caches such as `/tmp/torchinductor_USER` stay shared |
| Bind-mount the entries that a command names (chosen) | A path that only a script's text names is missing, as it is on a real cluster |

A pilot's grant is older than its tasks, so the mounts happen at each start, and the init keeps `CAP_SYS_ADMIN` permitted.
Both ends of a mount are descriptors, because the owner can replace a path by a symbolic link. The entry's inode is
compared at each start: after `rm -r /tmp/work; mkdir /tmp/work` the old mount would show a deleted directory. That uses
`statx` with `AT_STATX_DONT_SYNC`, because `fstat` of a hung mount point would block the init.

A working directory of `/tmp` itself gets a recursive bind mount of the machine's directory. The first version failed its
test: the recursive mount had copied the private mount that covers `/tmp`, so it showed the private files again. A
non-recursive mount is refused in a user namespace if anything is mounted below, so the copy is unmounted.

## Deletion

`/tmp` is a directory on disk, because sites put their local SSD there and a tmpfs would turn that into memory. A
detached `rm` deletes it when the keeper is reused or dies. `/dev/shm` is a tmpfs, which the last process of a mount
namespace frees as it exits. That exit is one of the two proofs of a clean node. So the agent holds a descriptor of the
namespace, and hands it to the deleting process, which waits until the agent has closed its own.

The cost is that the next owner starts up to two seconds before the former's shared memory is free.

The `rm` cost 4 ms for each grant, so a thread now closes the namespace and deletes small directories itself; see [light-storm.md](light-storm.md).
