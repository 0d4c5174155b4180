# Snakemake's next run updates a partial new output

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** After a reclaim and Ctrl-C, `--rerun-incomplete` continues from a partly written new `update()` output.

**Cause.** An earlier run is detected by its backup, and an absent output has none. Release 0.4.0 has the bug too.

**Fix.** Before its job, a task syncs a checksum of each `update()` output, or of its absence, to
`.snakemake/backups/.nodelease`. The submitter deletes it with the job's outcome, and until then a task starts only from
the same content. That also covers a job that finished within the notice. Timestamps would not serve, because
Snakemake's restore changes them. The outputs are only read.

**Cost.** Each such task starts one more interpreter and reads its outputs once more, and so does the submitter after a
failure. If a killed Snakemake's task has succeeded, or the output was edited after Ctrl-C, the job is refused until the
user moves the checksum. An output in remote storage counts as changed once its task has started; no test covers that.

An independent test also reports that `--retries` no longer repeats a job whose new `update()` output is in remote storage
or is kept by `--keep-incomplete`.

**Test.** `tests/reproductions/clients/snakemake_next_run_updates_partial_new_output.py`,
`tests/peers/test_snakemake.py`.
