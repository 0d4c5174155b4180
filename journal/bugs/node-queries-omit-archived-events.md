# A node's queries omit archived events

**Found by.** An independent test of the operator's tools.

**Symptom.** `events --node` and `node history` showed nothing for a used node.

**Cause.** They read the archive only with `after` or `at`.

**Fix.** They read ever further back until they have the requested number of events. For a node with few events that
reads the whole archive, so the dashboard, which polls, passes `with_archive=false` and calls its tables recent.

**Tests.** `tests/reproductions/operations/node_queries_omit_archived_events.py`.
