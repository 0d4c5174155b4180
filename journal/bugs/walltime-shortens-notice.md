# A pilot's walltime shortens its notice

**Found by.** An independent test of the core.

**Symptom.** With `--notice 8 --walltime 12`, a checkpoint got 3 s and was lost.

**Cause.** The notice before the end of the walltime or of a loan was limited to a quarter of the walltime.

**Fix.** A notice above the default is given in full, and one that is not less than the walltime is rejected, as for a
run. The default is still shortened below a walltime of 8 s, so that such a pilot runs tasks. The script's walltime went
from 12 to 18 s, because its task must now start before a notice of 8 s; it still fails without the fix.

**Cost.** A pilot with a long notice starts tasks for less time.

**The simulator.** Its workload adds the notice period to a pilot's drawn working time, and computed that period by the
former rule. Seeds 140 and 148 then left 6 s for tasks of 10 s, and failed. It now adds the whole notice, so each pilot
has the same working time as before.

**Test.** `tests/reproductions/tasks/walltime_shortens_notice.py`.
