# A request with `--same-label rack` is refused beside an idle rack, because the largest rack is busy

**Found by.** An independent test of the bridge.

**Symptom.** It is refused at once, with "Slurm is certain of 2 further nodes only in 35997 s".

**Cause.** scheduler/batch_pool/demand.py requires the value that the most nodes have, whatever runs on them, and guarantees.py asks Slurm for that
value alone.

**Open.** No fix has been tried. `tests/reproductions/bridge/same_label_request_ignores_idle_rack.py` has the steps, and is expected to fail.
