# After `scancel` of a holder, no hook gets the former owner

**Found by.** An independent test of the operator's tools.

**Symptom.** A site's cleanup of that user was skipped. A preemption, the time limit and a transfer do run it.

**Cause.** A stopping agent leaves the former owner in its run directory, which is temporary for a holder.

**Fix.** **Open**; no fix was tried.

**Tests.** Expected to fail: `tests/reproductions/slurm/holder_end_hides_former_user_from_hooks.py`.
