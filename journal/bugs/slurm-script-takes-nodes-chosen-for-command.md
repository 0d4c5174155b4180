# A script and a command that arrive together and fit together get the same nodes, and the command is refused

**Found by.** An independent test of the bridge.

**Symptom.** The script starts on the nodes that the bridge has chosen for the command. The command's holders wait for those nodes, and it is refused
3 s before its deadline, while the pilot keeps the other two.

**Cause.** scheduler/batch_pool/pool.py keeps acquired nodes from other acquisitions only, and the planner still gives them to a script until Slurm's
notice arrives. integrations/slurm/acquisitions.py and 167 pin the preemptor and the holders to them, and guarantees.py counts those as supply, so no
other nodes are tried.

**Open.** No fix has been tried. `tests/reproductions/bridge/script_takes_nodes_chosen_for_command.py` has the steps, and is expected to fail.
