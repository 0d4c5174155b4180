# A new process replaces idle workers

**Problem.** The node counts only running attempts, but an idle worker keeps its CUDA context and its heap. After one call with
`gpus=1`, three later tasks on that GPU failed in each of their attempts. Only a new worker evicted an idle one, the least
recently used, whatever that held.

**Options.** Only the last was built.

- End a worker after each call that has a GPU. Each call then pays for a context and its imports, which is what workers avoid.
- End the workers at `Executor.shutdown`, or after an idle time. A killed caller sends nothing, and a task can come first.
- Kill all idle workers at each start of a process. Two executors on one node would evict each other at every call.
- Report the idle workers to the pilot as used resources. That needs new messages, and the pilot must still ask for an eviction.
- Before the init starts a process, it kills the idle workers on that process's GPUs, and the least recently used others until
  they had as many slots and as much memory. Idle and running processes together then never exceed the node, and the init
  needs to know no capacity.

The kernel frees a context only at the exit, so a process with `gpus` or `memory_mb` starts after the init has reaped those
workers. Others do not wait, so a worker that hangs in the kernel does not block them.

**Cost.** A command now evicts a worker even if the node has free slots, so calls that alternate with commands start more workers.
A worker without `memory_mb` counts as having none, so a task with `memory_mb` can evict all such workers.
