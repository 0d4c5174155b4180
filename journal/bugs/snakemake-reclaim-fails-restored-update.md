# A reclaim fails an update that was restored

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** A reclaim of an `update()` job ends the Snakemake workflow, even if the output was restored within the
notice.

**Cause.** Since `6440ebd`, every attempt after the first is refused. That fix stays, because applying an update twice
is worse.

**Fix.** A later attempt runs if no backup is left and the outputs have the checksums that the first recorded; see
`snakemake-next-run-updates-partial-new-output.md`. A link's checksum includes its target's name, because Snakemake
restores through the link.

**Cost.** None beyond the checksums. A job that finishes within the notice still ends the workflow.

**Test.** `tests/reproductions/clients/snakemake_reclaim_fails_restored_update.py`,
`tests/peers/test_snakemake.py`.
