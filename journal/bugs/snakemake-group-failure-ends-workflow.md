# A failed group ends the Snakemake workflow

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** A failed job in a Snakemake group with an `update()` output ends the workflow, despite `--retries` and
`--keep-going`.

**Cause.** Since `6440ebd`, such a group is never repeated. That fix stays, because applying an update twice is worse.

**Fix.** A group is repeated if each such output is new, so that Snakemake deletes it, or has the checksum that the task
recorded; see `snakemake-next-run-updates-partial-new-output.md`. Those outputs are marked incomplete again, because
Snakemake records a failed group's as complete, and the next run would skip the update.

**Cost.** It stays open for a group that fails after one of its jobs has updated an existing output. Snakemake has deleted
that backup, and repeats only whole groups.

**Test.** `tests/reproductions/clients/snakemake_group_failure_ends_workflow.py`,
`tests/peers/test_snakemake.py`.
