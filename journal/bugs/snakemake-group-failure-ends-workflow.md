# A failed group ends the Snakemake workflow

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** A failed job in a Snakemake group with an `update()` output ends the workflow, despite `--retries` and
`--keep-going`.

**Cause.** Since `6440ebd`, such a group is never repeated. That fix stays, because applying an update twice is worse.

**Fix.** None was tried, for lack of time; it is open. A group could be repeated if none of those outputs exists or
existed.

**Cost.** None.

**Test.** `tests/reproductions/clients/snakemake_group_failure_ends_workflow.py`.
