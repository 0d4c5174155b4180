# Who publishes a result directory

**Problem.** The client renamed a task's directory to `DIR/ID`. So it did not appear until someone ran `task publish`,
and the reduce step of a pipeline could not read the results of the tasks that it depends on.

The rename must follow the commit of the success, and it must run as the task's user. Only the last option was built.

| Option | Why not |
| --- | --- |
| The node renames at exit code 0 | If the node is lost before the outcome is recorded, an unrecorded attempt is published |
| The node renames when the outcome is confirmed | After a reclaim the user has no process there, and a dead node never renames |
| A follow-up task | It needs a node, so nothing is published after the pilot ends, and it doubles the tasks |
| The pilot's process renames | It is root, and the paths come from the user. Root may also have no access to the file system |
| **A child of the pilot that has become the user** | Chosen |

The rename sits between the write of a batch and the moment at which the pilot treats it as committed. Answers to
clients and launches of dependents already wait for that moment, so neither needed a change. The cost is that a hung
file system stalls that pilot's queue. A timeout would let a dependent start without its input, which is a wrong result.

A crash between the commit and the rename needs a record of what is left to do. A list of tasks would cost a second
commit for each batch. The list of staging directories changes once for each submission, and a new incarnation finds the
rest by listing them. A queue without result directories starts no process and writes nothing.

A second queue that used the same `DIR` would have left the first one's `DIR/ID` in place as if it were its own. Such a
task now fails before its command starts.

## A failed publication

In 0.3.0 a dependent of an unpublished directory stayed at the head of its shape's launch window, which offers only its
head, so every later task of that shape waited too.

| Option | Verdict |
| --- | --- |
| Skip such tasks in the window | An array of dependents fills the window. Without its bound, each gets a log record and an object |
| Count the publication as a part of the dependency | A dependent is admitted in the batch of the success, before the rename is tried. Every dependent would wait one more commit |
| **Withdraw it at the commit, and set its lane aside** | Chosen. One heap item covers an array, and nothing changes while every rename succeeds |

## A cached absence on NFS

The wrapper's check for an existing `DIR/ID` makes the node's NFS client cache that name as absent, and the rename happens
on another machine. 0.3.0 only advised `lookupcache=positive`. We ran a local cluster in a User-Mode Linux 6.1 guest with the
kernel's NFS 4.2 server and two default mounts with separate caches, one for the node and one for the service hosts. Each
dependent read its dependency's result on the same node.

| Source | Failed dependents |
| --- | --- |
| Before the fix | 2 of 10, and 2 of 60, among them the first one of both runs. We did not trace why the others passed |
| With it | 0 of 10, and 0 of 60 |

| Option | Verdict |
| --- | --- |
| Change or remove the wrapper's check | The wrapper is part of a submission's content, so a key from 0.3.0 would conflict when it is repeated |
| Every task opens its own `DIR` | A reduce step has another directory, or none |
| Load each dependency's spec at the launch | Finished specs are on disk, and a launch does no I/O |
| **The pilot keeps an id range for each recently published directory, and the launch names those that its dependencies overlap** | Chosen. A queue without result directories pays nothing |

A review found that this missed an indirect dependent, and a task that is submitted after a wait. So every launch also names
the 8 latest directories. A cap of 256 bounds the init's work after a failover, when the id ranges are unknown.
With a new, existing `DIR` for each of 10 tasks, and every other reader submitted without `after`, 10 of 10 readers failed before
the fix and none with it. If the task itself creates `DIR`, none failed either way.

## ESTALE on the parent's own node

On a network file system, 3 of about 1,500 dependents failed, each on the machine of its parent. That kernel still had the result under the attempt's
name. The lookup of the published name must move the entry, and gives up with ESTALE while a sibling changes the staging directory. The options and the fix are
[in their own entry](bugs/dependent-gets-estale.md).
