# An urgent script receives job-wide signals twice

- **Found by** an independent test of recent fixes.
- **Symptom.** Five `scancel --full --signal=USR1` arrived as nine signals.
- **Cause.** Slurm signalled the script, and the wrapper forwarded its own copy too.
- **Fix.** An idle child of the wrapper records the signals that it gets. The wrapper forwards only the others. For a script that has left the process group, a second child in a group of its own decides: with one child, the wrapper could not tell a signal to the job from one to the group, and such a script got SIGTERM twice.
- **Cost.** Two more processes. A signal to the batch process alone is 0.2 s late, and its copies within that time count as one.
- **Test.** `tests/reproductions/slurm/script_receives_signals_twice.py`, `tests/slurm/test_scripts.py`.
