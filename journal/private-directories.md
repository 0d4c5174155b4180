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

An empty `/tmp` is easy. The difficulty is that people work there: a user's `cd /tmp/work` should stay reachable, and a
result that is written there should not vanish. Yet the next owner must find nothing. Both cannot hold for one directory.

| Option | What happened |
| --- | --- |
| Set `TMPDIR` only | Programs that name `/tmp` or `/dev/shm` still leak |
| Hide nothing, and delete the owner's files at the handoff | It deleted a file that the user had created outside the grant, and 200,000 files delayed a handoff by 2.6 s |
| An overlay on the machine's `/tmp` | A write to an existing directory is copied up and lost, and an entry that is created after a failed lookup stays absent |
| Symbolic links to a hidden mount of the machine's `/tmp` | `getcwd` then differs from the submitted directory |
| Bind-mount every existing entry | Later entries are missed, `sed -i` fails on a mount point, and caches such as `/tmp/torchinductor_USER` stay shared |
| Bind-mount the entries that a command names (0.4.0 and 0.5.0) | See below |
| Wholly private or wholly visible (chosen) | A write to a private directory is temporary, whatever the machine has there |

### The wrong guess: search the command

We assumed that a command's text shows which paths it uses. It does not. The search grew from arguments to variables,
relative paths, the targets of links, steps, and excerpts of pickles, and still missed a path in a script file. To catch the
misses, the init compared the private directories with the machine's at each start and end, and failed a command whose write
had been hidden. That check caused its own bugs:

- It could not tell which command had written, so it failed all on the node.
- It needed a list of runtimes' names, such as `hsperfdata_`, that are no conflict.
- With 200,000 files in `/dev/shm`, 8 tasks took 7.6 s to start, and finished 12 times.
- Dask reports results before its worker ends, so it needed a second check. The first version of that replaced a running
  task's scratch directory with the machine's, which the task then deleted.

The mechanism had 614 lines and 22 files in `bugs/`. Three cases stayed open, and two of them were false successes: a script
that tolerates a missing input, and a Dask task's write on another machine. The init cannot observe a failed lookup, so the
first had no fix.

### The rule

A directory is private or it is not, as with Slurm's `job_container/tmpfs` and systemd's `PrivateTmp`. The three directories
that nodelease itself knows to be meant as the machine's are compared with the private ones, and refused: the working,
result and payload directory. The node decides, because only it knows the agent's own paths. An urgent request's program check
asks it before any kill. A comparison of the text alone let a task succeed in `/scratch`, a link to `/tmp`, and lose its files. So
each start also resolves the links, in a call that may block. That takes 12 µs for a path of four components on ext4.

An argument inside an entry that the machine has [is refused too](bugs/argument-in-private-tmp-is-lost.md), because its user means the machine's.

The cost is real. A write that 0.5.0 kept because a script named it is now deleted silently on a site, like any new file
in `/tmp`. Where people do work in `/tmp`, nothing is hidden: a local cluster shares its machine with the submitter, and the
script around `slurm exec` may have staged files.

`shared_paths` are compared with the machine's at each start of a command, because a daemon such as NVIDIA's MPS creates its
directory late or replaces it. So the init keeps `CAP_SYS_ADMIN` permitted. Both ends of a mount are descriptors, because the
owner can replace a path by a symbolic link. The comparison uses `statx` with `AT_STATX_DONT_SYNC`, because `fstat` of a hung
mount point would block the init. Only the agent resolves their links, at its start.

Without a private directory there is no mount point for `TMPDIR`, and the run directory's path is too long for a Unix socket.
So it is a directory in the machine's `/tmp`. A local cluster's agents end by SIGKILL and delete nothing, so their directories
have one parent, which `local down` deletes.

## Deletion

`/tmp` is a directory on disk, because sites put their local SSD there and a tmpfs would turn that into memory. A
detached `rm` deletes it when the keeper is reused or dies. `/dev/shm` is a tmpfs, which the last process of a mount
namespace frees as it exits. That exit is one of the two proofs of a clean node. So the agent holds a descriptor of the
namespace, and hands it to the deleting process, which waits until the agent has closed its own.

The cost is that the next owner starts up to two seconds before the former's shared memory is free.

The `rm` cost 4 ms for each grant, so a thread now closes the namespace and deletes small directories itself; see [light-storm.md](light-storm.md).
