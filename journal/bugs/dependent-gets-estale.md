# A dependent gets ESTALE on its parent's result

## Problem

The promise check found it with seed 3461029183 of the contended load. A kernel that caches a result under its attempt's name must move that
entry at the first lookup of `DIR/ID`. `__d_unalias` gives up with ESTALE if it cannot take the mount's rename mutex or the former parent's
lock at once, and each start of a sibling holds that lock. A glob hides the error. On Linux 6.1 with its NFS 4.2 server and two mounts, beside a
process that changed the staging directory, `glob("DIR/*/rows")` returned 123 of 300 results. After the launch's revalidation it returned 300.

The first fix named a node's latest 256 results in every launch of a dependent, for an hour, and a successor looked up 10,000 results.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Stage the attempt in `DIR` itself, since a move within one parent needs no lock | `pathlib`'s `glob("*/rows")` matches hidden directories, and would read partial output |
| The node evicts the entry | No unprivileged call does that |
| Each dependent opens every parent | N x M opens for a barrier |
| The node looks its results up once they are published | By then it can have another owner or a new agent, and only the task's user may read `DIR` |
| A stored bitmap for each node of the results that no dependent has needed yet | It grows with the queue, and a launch also needs each path without I/O |
| **A stored list for each node, which later launches keep short** | |

## Decision

A success adds its result to its node's list, which snapshots store. A launch names the listed results between its first and last parent,
and does not start without them. A launch with a result directory also names two others, for which it waits at most 1 s. The outcome says
whether all lookups were answered, and only then does the pilot remove them. So a list stays short (at most three times the node's slots in the tests' model), a barrier repeats
only that list in its first wave, and a task with neither `after` nor a result directory pays nothing. A removal is not logged: a successor
repeats the lookups since the last snapshot.

- The two others may be of any directory. Otherwise a campaign with a directory for each stage would keep a wave of results for each.
- An ESTALE that lasts for 30 s now fails the start as the node's error. The command used to start anyway after 1 s. That second was too short
  as a timeout: in a starved guest, one of 300 lookups failed for longer.
- A request to a running worker had skipped every revalidation.
- An absence is looked up again after its directory was opened, because the node's own check for `DIR/ID` has cached it.

## Limits

[A later fix](glob-omits-results-on-nfs.md) avoids the rename on NFS, so these apply only to a result whose files cannot be linked.

The pilot knows only the node that recorded the success. It does not know another agent on that kernel, a machine where someone has read
the attempt's directory, the first writer of a result that a restore has forgotten, or results in a snapshot of release 0.5.0. An agent of
that release confirms no lookup, so its list grows until it is upgraded. The NFS check ([check_nfs.py](../../tests/pilot/check_nfs.py)) runs the
pilot's and the agent's functions in one process, and no cluster. Lustre was not tried, and the two added lookups were not timed.
