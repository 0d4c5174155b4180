# While another user's urgent script runs, a reservation waits for that script's nodes, and jobs take the idle ones

**Found by.** An independent test of the bridge.

**Symptom.** Its holders wait for the script's nodes, and the jobs take the idle ones. Neither `reservation list` nor `status` shows a shortage.

**Cause.** scheduler/batch_pool/guarantees.py assigns any shortage to the nodes of any open script, whoever owns it and whenever it ends.
integrations/slurm/guarantees.py then excludes all other nodes from the holders.

**Open.** No fix has been tried. `tests/reproductions/bridge/reservation_waits_for_other_users_script.py` has the steps, and is expected to fail.
