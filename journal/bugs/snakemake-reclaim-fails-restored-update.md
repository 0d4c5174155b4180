# A reclaim fails an update that was restored

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** A reclaim of an `update()` job ends the Snakemake workflow, even if the output was restored within the
notice.

**Cause.** Since `6440ebd`, every attempt after the first is refused. That fix stays, because applying an update twice
is worse.

**Fix.** None was tried, for lack of time; it is open. A missing backup means either a restore or a completed job, so it
needs a durable marker.

**Cost.** None.

**Test.** `tests/reproductions/clients/snakemake_reclaim_fails_restored_update.py`.
