# With the default priority plugin of Slurm 23.11 and later, a waiting holder takes the nodes freed for a script

**Found by.** An independent test of the bridge.

**Symptom.** All four tasks are killed, the waiting holder starts on a freed node, and the script is refused. With a longer deadline it starts 10 s
late, after the bridge has cancelled that holder with its new tasks. `doctor` reports no error.

**Cause.** integrations/slurm/acquisitions.py and 165 rely on --nice to rank holders behind scripts, but this plugin raises any priority below 1 to 1.
Of jobs with equal priorities, Slurm starts the oldest.

**Open.** No fix has been tried. `tests/reproductions/bridge/waiting_holder_takes_nodes_of_script.py` has the steps, and is expected to fail.
