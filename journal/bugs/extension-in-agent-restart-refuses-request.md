# An extension during an agent's restart took a pending request's nodes

- **Found by** an independent test of the core. A larger `min_nodes` did the same.
- **Cause.** Both checks saw only admitted requests, and not those that wait for a lost node to rejoin.
- **Fix.** They also book what such a request gets after the node's return.
- **Cost.** The change is rejected while that request waits, even if the node never returns.
- **Tests.** `tests/reproductions/scheduler/extension_in_agent_restart_refuses_request.py`, `tests/scheduler/test_scarce_reservations.py`.
