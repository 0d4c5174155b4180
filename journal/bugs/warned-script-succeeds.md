# A script succeeds after a warning has cut its step short

**Found by.** An independent test of the clients.

**Symptom.** With `#SBATCH --signal=USR1@54`, the warning killed the producer of a step's pipeline, and the job succeeded with a fifth of
its rows.

**Cause.** The supervisor saw one recipient, the script's runner. That passed the signal on to the steps, and recorded nothing.

**Fix.** A runner that has signalled a step replaces exit code 0 by its own death of `WARNED_STEPS_SIGNAL`, which the supervisor reports as
an interrupted exit with 0. Both come from one installation, so no protocol changes. Marking every warned script would have interrupted
those that had no step running. The cost: a step that saves a checkpoint and exits with 0 leaves the job `interrupted`, where Slurm says
COMPLETED. An independent test of the fix showed that the runner had that signal blocked if it was also the warning. It now unblocks it.

**Test.** `test_signal_reaches_either_the_steps_or_the_script` in `tests/sbatch/test_scripts.py`, which had expected the success, and the next.
