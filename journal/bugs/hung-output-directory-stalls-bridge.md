# A hung `output_directory` stalls the bridge

**Found by.** A reading of the code.

**Symptom.** With `urgent_partition` and a paused file server, a job that needed a new holder stayed queued.

**Cause.** Each listing of jobs read the scripts' states in the bridge's only thread.

**Fix.** The calls on `output_directory/scripts/` run one at a time in another thread, with a timeout. A listing without the
states still serves the holders. It reports nothing about a script's job, because Slurm's state alone could make a request
`granted` whose script never starts. `status` shows a warning meanwhile.

**A consequence.** The bridge now submits holders while a script's start is unreported, and would have released a new holder on
that script's nodes. It releases none once the job has ended.

**Rejected.** A fixed timeout of 1 s would never read a file system that is only slow, so the timeout follows the duration of
the latest read, up to 20 s.

**Cost.** A hang delays the bridge by about 1 s, or by up to 20 s if a script is submitted or refused in its first 20 s.

**Tests.** `tests/reproductions/slurm/hung_output_directory_stalls_bridge.py`, `tests/slurm/test_script_faults.py` and
`tests/slurm/test_bridge.py`.
