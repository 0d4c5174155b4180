# Snakemake's next run updates a partial new output

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** After a reclaim and Ctrl-C, `--rerun-incomplete` continues from a partly written new `update()` output.

**Cause.** An earlier run is detected by its backup, and an absent output has none. Release 0.4.0 has the bug too.

**Fix.** None was tried, for lack of time; it is open. It needs a durable marker of the update's start.

**Cost.** None.

**Test.** `tests/reproductions/clients/snakemake_next_run_updates_partial_new_output.py`.
