# `node resume` records `resumed` for a node that stays drained

- **Found by** a reading of the fix that keeps a node with a failing health hook drained.
- **Cause.** The event named every selected node, before any was examined.
- **Fix.** It omits the nodes that a health hook has drained and still keeps so. Where the call ends another drain and the hook then drains the node, `drained` follows `resumed`, as before.
- **Test.** `test_resumed_event_omits_a_node_whose_health_hook_still_fails` in `tests/scheduler/test_handoff.py`.
