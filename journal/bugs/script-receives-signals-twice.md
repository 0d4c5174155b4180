# An urgent script receives job-wide signals twice

- **Found by** an independent test of recent fixes.
- **Symptom.** Five `scancel --full --signal=USR1` arrived as nine signals.
- **Cause.** Slurm signalled the script, and the wrapper forwarded its own copy too.
- **Fix.** An idle child of the wrapper records the signals that it gets. The wrapper forwards only the others, or all of them if the script has left its process group.
- **Cost.** One more process. A signal to the batch process alone is 0.2 s late, and its copies within that time count as one. A script that has left the process group can still get SIGTERM twice.
- **Test.** `tests/reproductions/slurm/script_receives_signals_twice.py`.
