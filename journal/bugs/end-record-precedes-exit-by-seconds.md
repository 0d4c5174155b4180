# Two tests take a task that is blocked in its last write for finished

**Found by.** CI, on a machine whose host took up to half of the CPU time.

**Symptom.** `repeated_task` in `tests/cluster/test_storm.py`, for a probe whose ownership lasted 4.5 s beyond its end record.
`notice_discards_finished_tasks.py` counted 69 repeats, of 15 allowed.

**Cause.** Both tests assume that a task exits right after it begins to append its end to a file that all tasks share. A signal
during that append precedes the exit, so the task must run again. CI kept no exit codes, so the evidence is from reproductions:

- The storm, with 1,000 nodes on 8 cores, failed with 7 such violations. Every one of those probes had died of SIGTERM. Even on
  tmpfs, records were appended up to 11.2 s after their times, so storm-test-fails-on-starved-machine.md had only shortened the
  queue at the file's lock.
- The script, with 20 nodes and a log whose writes took 30 ms, counted 6 of 120 killed tasks as finished. All had died of SIGTERM.
  At full size it kills up to 3,000. With 1,000 nodes on 12 cores and a fast disk, it counted none.

**Fix.** In the storm and the demo, each 16 nodes have a file of their own. The checker needs the order of records only within a
node. The same run then passed, with no completed probe repeated. The script's tasks increment a counter in shared memory, which
cannot block. With the bug of 0.3.1 planted, it reports 21 repeats at 20 nodes. No size, limit or rule of the checker has changed.
The violation now shows the recorded attempt, with its exit code.

**Rejected.** Excusing each repeat whose recorded exit code is a signal's. The gate would then rely on the system that it checks.

**Not covered.** A record was still appended 2.3 s late on 8 cores. A probe that gets no core for over 2 s between its end
record and its exit, and is signalled then, still fails the gate.

**Tests.** Those two, and `tests/verify/test_probe.py`.
