# A restarted pilot released live nodes whose connections were slow

- **Found by** the [restarts of all heads](restart-of-all-heads-outlasts-leases.md), in the worst of which pilots released nodes as unreachable.
- **Symptom.** On virtual time, with one agent answering every half `node_timeout_s`, a new process killed the tasks of 4 of 5 live nodes.
- **Cause.** The timeout of every node began at the start of the process. It paused for the pilot's own queue of handshakes, but for no queue elsewhere.
- **Fix.** A node of a predecessor that has not answered yet stays until no other such node has answered for `node_timeout_s`. The leader treats
  the lease of an unconnected pilot in the same way. No lease changes.
- **Rejected without a trial.** A longer first timeout, which would delay the replacement of each dead node.
- **Cost.** After a pilot's restart, a dead node is replaced later by the time that the others took to answer.
- **Not shown.** The run with 4,000 model agents was not repeated. A pilot that gets no answer at all for `node_timeout_s` still releases its nodes.
- **Test.** `test_slow_reconnects_release_only_the_node_that_never_answers` in `tests/pilot/test_adoption.py`.
