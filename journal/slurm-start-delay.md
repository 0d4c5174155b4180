# Where the time goes between clean nodes and a batch script's start

## Problem

Through the bridge, 300 of 1,000 nodes are clean after 0.3 s, and the script runs after 5 to 13 s. Stock preemption takes
1.8 to 4.8 s. This entry finds the causes. Nothing is changed yet.

## Method

Three requests on a real Slurm 22.05.8 for each row, with `SlurmctldDebug=debug` and `SlurmdDebug=debug`. The times come from the
logs of the bridge, `slurmctld` and each `slurmd`, in seconds from the first send. The machine was shared, at load averages
of 40 to 210, so the times show the order and the waits for timers, and are no figures of performance. 300 of 1,000 was not
run.

| Nodes | Slurm | Job released | Last holder complete | Scheduling passes | Job allocated | Last rank runs |
| --- | --- | --- | --- | --- | --- | --- |
| 12 of 40 | The benchmark's: `batch_sched_delay=0`, no epilog | 0.25-0.33 | 0.37-0.49 | At 0.2-0.3, and 1.0 s later | 1.21-1.35 | 1.5-1.7 |
| 12 of 40 | The manual's `defer`, and the default `batch_sched_delay=3` | 0.26-0.28 | 0.41-0.44 | At 0.3, and 3.0 s later. Once at 0.47 only | 3.3; once 0.47 | 3.6; once 0.76 |
| 12 of 40 | `defer,batch_sched_delay=0` | | | At 0.1-0.4, and 1.0 s later | 1.10-1.38 | 1.4-1.7 |
| 12 of 40 | The benchmark's, with `Epilog=/bin/true` | | 0.35-0.41 | One for each holder | 0.35-0.41 | 0.56-0.69 |
| 75 of 250 | The benchmark's | 0.46-1.00 | 1.16-1.76 | Each second | 1.83-2.07 | 2.7-2.9 |

## Causes

1. **The free nodes wait for a scheduling pass.** This is most of the time of a small request. The job is allocated only in
   a pass, always in the first one after the last holder has completed. The bridge's own `scontrol release` requests a pass,
   which comes too early, because the holders exit only after the release. The next one comes from `slurmctld`'s background
   loop, which sleeps for 1 s, and only `batch_sched_delay` (3 s by default) after the last. In the source of 22.05 and 26.11,
   the only RPC that schedules at once is the completion of an epilog, and only without `defer`. So the `defer` that the
   manual recommends costs up to 3 s.
2. **Holders exit one Python process at a time.** From the release to the last completion took 0.1 to 0.2 s for 12 holders
   and 0.7 to 0.8 s for 75: about 10 ms for each, which would be 3 s for 300. That is a dismissal through the scheduler, the
   agent's teardown, and two RPCs. That is probably CPU time on the one machine, which separate machines would remove.
3. **The early pass preempts the holders that are still there.** In 6 of the 9 requests for which that was recorded, Slurm
   sent them its notice. That adds RPCs, and is the path that [congests](slurm-congestion.md) `slurmctld` at 1,000 nodes.
4. **The launch** of the script and its `srun` took 0.2 to 0.35 s for 12 nodes, and 0.7 to 0.85 s for 75. Stock preemption
   has no such step in our comparison, which runs one `srun` and no batch job.

The bridge's polling of `squeue` is no cause. It delays the answer, by up to 0.55 s, and not the start.

## What to try

| Change | Expected gain | Risk |
| --- | --- | --- |
| Recommend `batch_sched_delay=0` beside `defer` | 2 s, as the third row shows | More passes on a busy site |
| Hold the nodes with a reservation, end the holders first, and release the job last | Causes 1 and 3 in part: the pass that the release requests finds free nodes | A reservation needs an operator's rights |
| Let a dismissed holder leave with `os._exit`, before any teardown | Cause 2 | Its run directory must be removed otherwise |
| Tell holders to exit when the request commits, while `scontrol` runs | 0.1 to 0.3 s | Without a reservation, another job can get the nodes |
