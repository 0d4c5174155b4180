# After `node resume`, the pool stays below `min_nodes` for up to four minutes while the resumed nodes idle in Slurm

**Found by.** An independent test of the bridge.

**Symptom.** It keeps two. `status` warns that "Slurm is certain of 2 further nodes only in 31535992 s".

**Cause.** The substitutes that the bridge submits during the drain have `--exclude=n[2-3]`, and stay pending. They count as incoming, and
`_format_job_key` (integrations/slurm/guarantees.py) omits the excluded nodes, so only `RESUBMISSION_INTERVAL_S` (240 s) replaces them.

**Open.** No fix has been tried. `tests/reproductions/slurm/resumed_node_gets_no_holder.py` has the steps, and is expected to fail.
