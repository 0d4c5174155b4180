# A lost rank can run beside its replacement (open)

- **Found by:** A known limit of `--restarts`.
- **Symptom:** A node is cut off, the run restarts elsewhere after `node_timeout_s`, and the former rank runs on until the node hears a leader or the walltime ends. If most nodes die, a world ends only after `outage_limit_s`.
- **Cause:** A node cannot tell its own partition from an outage of the schedulers, and a leader cannot tell a dead node from one that is cut off.
- **Fix:** None. Only a lost rank that has not started yet is [now prevented from starting](delayed-grant-starts-cancelled-job.md).
- **Not done:** Three promises conflict. If the node kills its rank after some silence, an outage of that length kills a command. If the restart waits for a proof, a dead node delays it until the walltime. The two that the manual states are kept: no outage kills a command, and a lost node causes a restart. The wait when most nodes are silent follows from the first.
- **Cost:** None.
- **Tests:** An expected failure in `tests/scheduler/test_supervision.py`.
