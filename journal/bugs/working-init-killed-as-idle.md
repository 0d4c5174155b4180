# A working init is killed as idle

**Found by.** A review of the path from a task's exit to its record, with 30 nodes of 24 slots on 2 cores.

**Symptom.** In two runs of a minute, 4 and 9 tasks that had reached their exit were recorded as `reclaimed` without an exit
code, and ran again.

**Cause.** At the close timeout, an init was killed if two samples showed all its threads asleep. Such an init had ten
zombies. Another, whose kill was delayed for a stack dump, wrote its outcomes 0.6 s later. Presumably its threads were passing
the GIL to each other while their states were read one by one.

**Fix.** An init is idle only if its CPU clock has also stood still for the 0.5 s between the samples. The review found
three more ways to lose an exit, which no cluster run has shown:

- The init began a notice or a close before it wrote the outcomes of tasks that had exited, so the kill of a busy init
  discarded them. It now writes them first.
- It read exit codes once, 0.25 s after the close. A process that has called exit shows its code only after it has had a
  core. The read is now repeated while such a process is runnable.
- An init that waited for the exit of a killed daemon counted as idle, although that daemon only waited for a core.

The same two runs then recorded no finished task as `reclaimed`. In one, a pilot declared the 9 finished attempts of one node
`lost` after 38 s, which was not traced.

**Wrong guess.** A deadlock of the init's threads.

**Cost.** One `wait4` before each notice and close. An init that polls, as for a filter, while its agent is paused lives for up
to 30 s, with its tasks stopped.

**Not fixed.** In a second pair of runs, both clusters stalled for about 25 s at the same time, and lost 427 exits, presumably
because their node leases expired. That is a known issue: the lease must kill the init, which holds the exit codes and the output.

**Tests.** `tests/agent/test_starvation.py`, `tests/agent/test_close_timeout.py`.
