# Each failover waits again for a dead node

**Found by.** An independent check of clients' records under faults.

**Symptom.** After each failover, the queue waited another 60 s for a node that had long been dead. Nodes that were switched off
also looked like a fresh outage, and so hid a dead rank for 10 minutes.

**Cause.** A node's silence was not stored, so it began with each term.

**Fix.** Once a silent or disconnected node has not rejoined for 60 s, its record gets the start of its quarantine. That costs one write then,
and one at its return. An earlier release ignores the field.

A flag would not do: after a failover within a real outage, the nodes must still count as recently silent. A failover within
the first 60 s still restarts that wait. Storing the quarantine at once would write every unconnected node at the start of a cold term.

**Tests.** `tests/scheduler/test_stored_silence.py`.
