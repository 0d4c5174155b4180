# A notice repeats a task that has already called exit

**Found by.** A review of the reclaim path for races under overload.

**Symptom.** A task called `exit(0)` before a reclaim, but its threads waited for a core. It was recorded as `reclaimed`.

**Cause.** A main process that had neither stopped nor released its memory 0.1 s after SIGSTOP counted as signalled.

**Fix.** The init keeps waiting for a process that has a runnable thread, which will stop or exit once it runs.

**Cost.** A task whose main process computes in one long system call gets its signal when that call returns. The kill at
the end of the grace does not wait.

**Test.** `tests/agent/test_starvation.py`.
