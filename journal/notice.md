# Who gets a notice, and who counts as reclaimed

## Finished tasks ran again

0.3.1 marked every attempt as reclaimed and then called `kill(-1)`, which scans all processes of the machine. In a storm on
one machine that took 0.6 s, and tasks that finished meanwhile ran again. The gate missed it, because it excused every repeat
during an urgent request: a signal can come between a probe's end record and its exit.

The gate now resolves that. A probe restores the default disposition before its end record, so an attempt that is recorded
with the probe's own exit code was never signalled. With 1,000 nodes of 2 slots, tasks of 4 s and six requests for 300
nodes with a grace of 0.9 s, on an overloaded machine:

| | Completed and repeated | Of those, never signalled | Gate |
| --- | --- | --- | --- |
| 0.3.1 | 70 | 58 | Fails |
| Now | 9 | 0 | Passes |

| Option | Verdict |
| --- | --- |
| Read `/proc/PID/status`, then signal that pid | Built first. It leaves a window of about 20 µs plus any preemption of the init, so an exact gate would fail now and then |
| Infer it afterwards: a process with the default disposition and a normal exit code was not signalled | Unsafe. A process in `sigwait` shows an empty mask, and Python removes its handlers before it exits. Both would record a checkpoint's exit 0 as a success |
| **SIGSTOP, then the signal when `wait4` reports the stop, then SIGCONT** | Chosen. A process that exits instead of stopping had finished. It costs one more wakeup of each main process |

A process that is blocked in the kernel does not stop, so it gets the signal after 0.1 s. One that is runnable is
awaited longer. The pending SIGSTOP keeps it from
reaching `exit` meanwhile. SIGKILL needs none of this, because its exit status is proof.

## Checkpoints of 0 bytes

With Apptainer 1.4.5 and `--userns`, a TERM handler that reads a file of its image wrote 0 bytes under 0.3.1, because
`squashfuse_ll` got the signal too. It now writes all of them, also with `--pid`.

| Default | Verdict |
| --- | --- |
| Only the main process | A wrapper script dies without passing the signal on, and a shell runs no trap while its foreground child lives |
| Only the process group | Spares Apptainer's server, which has its own, but also every worker of a launcher that calls `setsid` |
| Only processes with a handler | The FUSE server has one, and the foreground child has none |
| **All but FUSE servers and readers of a handler's pipe** | Chosen. It also covers `program \| gzip > checkpoint` |

A second fault of the same kind: the init killed an attempt's other processes as soon as its main process had ended. Under
`sh -c 'program; cleanup'`, the shell died of the signal and the program's handler got SIGKILL at once. The init now waits for
the handlers and their pipe readers.
