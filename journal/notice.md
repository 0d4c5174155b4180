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

## An exit after our signal is no success

Up to 0.5.0 the selection of recipients had two jobs: to deliver a checkpoint, and to keep a warned run's exit code 0 true.
It cannot do the second, because /proc does not show what a handler will do. It had grown to three lists of program names,
spared writers and a deferred signal, and nine known issues remained. In two of them a run succeeded with 98 of 120 rows and
with 2 of 100,002. Each of three corrections had broken another shape of pipeline.

So the jobs are separate now. A run whose warning has reached any process but its main ones is `interrupted`, and the
selection only decides whether a checkpoint is saved.

| Rule for exit code 0 | Verdict |
| --- | --- |
| It counts, and the selection protects it | The state before. A bash with an `EXIT` trap, Go and Java all catch a signal only to die |
| It counts if every recipient has exited with 0 | Prototyped: 16 of 21 reproductions passed, and none of the rest was a false success. It needs `PIDFD_GET_INFO` of Linux 6.15, so older kernels failed complete runs, `mpirun` among them. It also believes a writer that exits early with 0 |
| **It counts only if the main process was the sole recipient** | Chosen. It is the same on every kernel. A complete run under a wrapper is `interrupted` too, which `exec` or `--signal-target main` avoids |

Five selections were run against 22 scripts:

| Recipients | What breaks it |
| --- | --- |
| All | Both forms of `tee`, and a process pool |
| The main process | Every wrapper shell |
| The topmost handler | A wrapper with an `EXIT` trap |
| Handlers | `gzip -dc rows.gz \| program && touch done` marks partial work as done |
| Handlers and their ancestors | `trap save TERM; simulate` runs no trap. A spared reader finishes when TERM kills its `gzip` |
| **All but FUSE servers and a handler's helpers** | Chosen as `auto`. A helper has no handler and reads a handler's pipe. It misses most readers of a named pipe, and `trap ...; program & wait` whose child must survive |

Three details of a helper were needed:

- **`gzip` is no handler.** Otherwise the reader of `gzip -dc | sh -c 'program && touch done'` is spared and finishes on a
  truncated input. A list of three names does that. For one release the mask did, because those programs catch SIGXCPU and not SIGCHLD,
  but [so does every program of gfortran](bugs/handler-of-sigxcpu-loses-checkpoint.md). Holding the pipe open until the writer's status is known was rejected: it is a deferred signal
  again, and `program | gzip` needs the end of its input.
- **Only a handler's descendant may read on any descriptor.** That covers a process pool. For every
  process it would spare the shell of `x=$(program) && touch done`.
- **A named pipe makes only a filter a helper.** At first a descendant's did, to keep `mkfifo p; tee log <p & exec >p` working. But /proc shows the same for
  `trap : EXIT; (count; touch done) <p & exec 3>p; gzip -dc rows.gz >&3`, whose reader then counted 74 of 400 rows and left its marker for the
  next attempt. Sparing none [lost checkpoints that 0.5.0 saved](bugs/notice-kills-checkpoint-compressor.md), so its ten filters are spared again.

A handler's input is no longer protected, so a handler that continues can see an early end of its input. It has had the signal,
and its run is `interrupted`. The other targets are literal. Slurm, systemd and HTCondor also offer only fixed targets.

A helper can finish on a truncated input, because a handler that exits early looks like one that has written its checkpoint.
[One common form of that is excluded](bugs/helper-marks-truncated-output.md). The attempt is never a success.

A node that runs only steps reports its part of the warning itself. If it is lost once the warning is due, the run is `interrupted`.

**Compatibility.** Schedulers and clients of 0.5.0 reject an unknown state, so the record and the JSON body have `failed` and a
flag. A new agent under an old scheduler reports exit code 75. A stored pilot omits its default target, so `all` became `auto`
without a migration.

**Tests.** `tests/agent/test_signal_targets.py`, `tests/scheduler/test_interrupted_runs.py` and `tests/cluster/test_warnings.py`.

## Checkpoints of 0 bytes

With Apptainer 1.4.5 and `--userns`, a TERM handler that reads a file of its image wrote 0 bytes under 0.3.1, because
`squashfuse_ll` got the signal too. That is why `auto` spares FUSE servers. A signal to the process group alone would spare
it too, but also every worker of a launcher that calls `setsid`.

A second fault of the same kind: the init killed an attempt's other processes as soon as its main process had ended. Under
`sh -c 'program; cleanup'`, the shell died of the signal and the program's handler got SIGKILL at once. The init now waits for
the handlers and their helpers, but only until the kill that was planned at the signal. Otherwise a helper kept an extended
run's nodes until its new walltime.
