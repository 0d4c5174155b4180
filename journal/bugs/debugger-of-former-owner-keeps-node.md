# On a dedicated node, the owner's debugger keeps the node from every next owner for as long as it stays attached

**Found by.** An independent test of the node.

**Symptom.** The request is refused after the task was killed. The debugger lives on, and the node is `draining` until it exits.

**Cause.** Only its tracer can release a killed tracee, so the PID namespace cannot end. The sweep that would kill the tracer starts only after that
end (src/nodelease/agent/service.py).

**Open.** No fix has been tried. `tests/reproductions/supervisor/debugger_of_former_owner_keeps_node.py` has the steps, and is expected to fail.
