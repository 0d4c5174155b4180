# A bridge that starts during a script's handoff releases it without successors, and jobs take the reserved nodes

**Found by.** An independent test of the bridge.

**Symptom.** The script is granted and succeeds, the jobs take the nodes, and the command is refused.

**Cause.** integrations/slurm/bridge.py submits successors only once it has read the policy and the node types, which lines 171 and 177 put off while
a script waits. Line 164 releases the script regardless.

**Open.** No fix has been tried. `tests/reproductions/bridge/restarted_bridge_releases_script_without_successors.py` has the steps, and is expected to
fail.
