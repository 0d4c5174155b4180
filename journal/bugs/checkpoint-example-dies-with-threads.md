# The checkpoint example saved nothing after `import numpy`

**Found by.** An independent test of everyday use.

**Symptom.** With any other thread, the task died of SIGUSR1.

**Cause.** The example blocked the signal in its main thread only, and the kernel delivered it to another.

**Fix.** A handler records the signal.

**Cost.** None.

**Tests.** `test_program_with_another_thread_saves_its_checkpoint` in `tests/examples/test_checkpoint.py`.
