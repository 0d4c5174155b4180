# Tasks with many open files got no notice

**Found by.** An independent test of the supervisor.

**Symptom.** Of 256 tasks with 1,000 open files each, about 110 were killed without their signal.

**Cause.** The selection of recipients read every descriptor twice, and opened each file to find named pipes, while all main
processes were stopped.

**Fix.** It reads each link once, and opens only a filter's files and those that match them. A notice has a budget of 5,000
descriptors for each of its seconds, which its processes share equally, with at least 16 each. All 256 tasks now save, and the
request takes 0.3 s.

**Cost.** On a node with hundreds of processes and a short notice, a helper's pipe on a high descriptor is missed, so that helper
gets the signal.

**What failed.** Listing the descriptors and reading only some is no bound, because the listing grows with them too. A large table
is probed by number.

**Tests.** `test_selection_reads_a_bounded_number_of_descriptors` in `tests/agent/test_signal_targets.py`.
