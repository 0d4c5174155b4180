# A checkpoint through a named pipe was empty

**Found by.** An independent test of the supervisor.

**Symptom.** A shell's trap wrote to a named pipe whose `gzip` the same notice had killed. 0.5.0 saved that checkpoint.

**Cause.** No reader of a named pipe was spared, because any program might finish on a truncated input.

**Fix.** The ten filters of 0.5.0 are spared if a handler writes their named pipe. Their parent shell is not, so it leaves no
marker.

**Cost.** None.

**Tests.** The case `filter_on_a_named_pipe` in `tests/agent/test_signal_targets.py`.
