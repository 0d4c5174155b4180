# While a guaranteed holder waits in Slurm, a request is refused beside idle nodes

**Found by.** An independent test of the bridge.

**Symptom.** It is refused after 12 s, and the reason does not mention Slurm. Its holder waits with the reason Priority until the next backfill pass
(bf_interval, 30 s by default).

**Cause.** integrations/slurm/acquisitions.py submits the successor with --exclude and no --nodelist, in the same partition and with the same --nice
as later holders. When such a job cannot start, Slurm's main scheduler skips the rest of its partition. Lines 105 and 171 trust --test-only, which
ignores that.

**Open.** No fix has been tried. `tests/reproductions/bridge/waiting_holder_blocks_idle_nodes.py` has the steps, and is expected to fail.
