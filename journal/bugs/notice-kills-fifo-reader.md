# A notice killed the reader of a handler's named pipe

**Found by.** An independent test of the core.

**Symptom.** A task wrote its checkpoint through `gzip < FIFO`. At `pilot stop`, `gzip` died of the signal, and the checkpoint
was empty.

**Cause.** A notice spared only the readers of anonymous pipes.

**Fix.** It also spares and awaits a common filter, such as `gzip` or `cat`, that has opened, only for reading, a named pipe that a handler has open for writing.
A walltime's warning [does not](warning-truncates-named-pipe.md).

**Open.** Any other reader gets the signal. Sparing every reader was the failed attempt: in an independent test of recent fixes,
a shell that held the pipe open then waited for its program for the whole notice.

**Cost.** None. A reader whose pipe the handler opens only after the signal holds no descriptor yet, and is still signalled.

**Tests.** `tests/reproductions/tasks/notice_kills_fifo_reader.py`, and `tests/agent/test_notice.py`, whose case for the open part
is expected to fail.
