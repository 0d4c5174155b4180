# A notice killed the reader of a handler's named pipe

**Found by.** An independent test of the core.

**Symptom.** A task wrote its checkpoint through `gzip < FIFO`. At `pilot stop`, `gzip` died of the signal, and the checkpoint
was empty.

**Cause.** A notice spared only the readers of anonymous pipes.

**Fix.** It also spares and awaits a process that has opened, only for reading, a named pipe that a handler has open for writing.
A walltime's warning [does not](warning-truncates-named-pipe.md).

**Cost.** None. A reader whose pipe the handler opens only after the signal holds no descriptor yet, and is still signalled.

**Test.** `tests/reproductions/tasks/notice_kills_fifo_reader.py`.
