# A reservation for today is accepted and not kept if some nodes have a maintenance next month

**Found by.** An independent test of the bridge.

**Symptom.** It is accepted. Its third holder waits for the end of the maintenance, and the jobs take two nodes for 10 hours. `status` warns, but
`reservation list` shows no missing node.

**Cause.** integrations/slurm/acquisitions.py tests a job that ends with the reservation, but lines 64 and 171 submit holders for a year, because
batch_system.py shortens them only for reservations of most nodes.

**Open.** No fix has been tried. `tests/reproductions/bridge/distant_maintenance_breaks_reservation.py` has the steps, and is expected to fail.
