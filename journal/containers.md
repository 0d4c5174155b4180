# Containers, and what a rank reports

## Problem

A user who wrapped a command in `bwrap --die-with-parent` lost its checkpoint: the notice killed the launcher, and the kernel then killed the
program. MPICH with a cleared environment ran four worlds of size 1, and the request succeeded. Requests could not be sized from history.

## Where the launcher is inserted

| Option | Outcome |
| --- | --- |
| In the client | It does not read `site.toml`, and HTTP callers would need their own copy |
| In the scheduler and in the pilot | Two places, and neither knows a node's run directory |
| In the agent, by a variable | An agent of 0.5.0 would run the command on the host, and succeed |
| In the agent, in place of a placeholder in argv | Chosen. An agent without a launcher fails with exit code 127 |

## Who gets the notice

The target `handlers` spares a launcher, but a program without a handler then gets no signal, and a warned run is `interrupted`. So the agent
looks for the processes whose root or mount namespace differs from the launcher's, leaves out the launcher's own init and FUSE servers, and applies the
usual rules to the rest. Without that, the three tests of notices under bubblewrap fail.

Two first attempts at the test's launcher failed, and became requirements in the manual. With a PID namespace for each rank, MPICH's
`process_vm_readv` reads the wrong process. With a read-only `TMPDIR`, Open MPI cannot create its session directory.

## `--mpi required`

No event tells that a rank has formed its own world, because such a rank never contacts us. Its exit is the first proof, so the run fails then.
If any rank has joined, the world itself already fails when another exits without joining.

## Usage of ranks

The supervisor already had each rank's `wait4` figures. The step server adds those of its children when a step ends. The values are rounded
up to two digits, because the leader folds equal reports of many nodes into one set. The first choice, 10 ms and 1 MB, left only short commands equal:
an hour of CPU time with a spread of 5% has 18,000 such values, and 2 or 3 with two digits.
