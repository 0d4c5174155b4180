# A power loss repeats a finished attempt that its pilot has not recorded

- **Found by** a reading of the code. No real power loss has shown it.
- **Cause.** The spool is not synced. An outcome is at risk until its pilot commits it, usually for 0.1 s, or until the kernel writes it back.
- **Why it stays.** An exit and a write are not atomic, so a sync would only shorten the interval. None was built: in the init, a slow disk would
  delay handoffs ([the init does not block](../nonblocking-init.md)). A sync by the copier, of outcomes that stay unconfirmed, was rejected without a trial: the pilot
  repeats a silent node's attempts after `node_lease_s`, which is shorter than most reboots. And a success that outlived the power loss
  could lack the files that its command had not synced, which is worse than a repeat.
- **Test.** `test_power_loss_drops_an_outcome_and_never_changes_it` in `tests/agent/test_spool.py` asserts this [limit](../inherent-limits.md).
