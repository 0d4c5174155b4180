# Package layout

## Problem

After 0.1.0 the tree grew by about 20,000 lines, in several areas at once. A review of the import graph, of repeated
runs of lines and similar function bodies, and of unused names (vulture) found:

- Two cycles between packages. `scheduler.main` and `pilot.__main__` imported `api`, and `api` imported both daemons.
  No contract caught it, because the contracts listed forbidden pairs.
- Flat packages of several subjects: 38 modules in `pilot`, 27 in `scheduler` and 24 in `agent`.
- `functions` and `integrations` imported `agent.linux` for two system calls.
- Small helpers written again: six `wait_until` functions in tests, six copies of the benchmarks' exit handling, two
  atomic file writes, and two readers of users' output files.

The two readers had diverged. The pilot's refused a symbolic link in place of the output directory, and the
scheduler's followed it, so a user who owned a run's directory could read another run's log. That can happen where
the agent cannot create the directory and the user's account does. `tests/api/test_output_links.py` failed before
both used `output_files.py`. It was the only defect that the review found, and it came from comparing functions of
the same name, not from the search for repeated lines.

## Options for the cycles

| Option | Result |
| --- | --- |
| Move the two entry points above `api` | Smallest change, but service hosts run `python -m nodelease.pilot`, also during an upgrade, and `api` would still mix a library with both daemons' handlers. Not built |
| Move each daemon's endpoints into the daemon | Chosen. `api` keeps authentication, `Endpoint`, OpenAPI and the server, and imports no daemon |

One exhaustive layers contract replaces the independence contract, so a new top-level module fails `make lint` until
it has a layer. The scheduler and the pilot each have one for their subpackages. Writing them exposed two more upward
imports: the queue took `Capacity` from the dispatcher's sessions, and `local` reached `functions` through the root
package.

The moves change no stored or transmitted name, because msgspec tags use class names.
Nothing was timed: the handoff and task paths got renames and no new calls.

## The simulator's copies of the service loops

The first review left two findings: `pilot/service.py` had both the process's I/O and the clients' calls, and the
fault simulator repeated the loops of the services. The reason given for the second was that one implementation
needs an abstraction of the event loop. That guess was wrong in size. The simulator already ran `async def` code such
as `QueueLog` on its own futures, so the abstraction is six methods for the pilot and three for the leader.

A second review compared the copies line by line, and they had diverged:

| Service | Its copy in the simulator |
| --- | --- |
| The leader resigns when most nodes fall silent | Never resigned, so 10,000 passing seeds said nothing about that path. It now runs 13 times in 400 seeds |
| The pilot advances again at once while the queue has jobs | Waited for the next tick |
| The pilot advances after each commit, and a wait whose condition holds does not suspend | Every wait suspended and scheduled an advance, which could hide a missing wake-up |
| A wait for a commit fails after 10 s | Had no timeout |

| Option | Result |
| --- | --- |
| Run the simulator on an asyncio loop with a virtual clock | The services would run unchanged, but pausing or killing one process needs control of each task's callbacks. Not built |
| Move single decisions, such as whether a heartbeat is due, into the cores | The loops would still be written twice, and the divergences above are in the loops. Not built |
| An abstract driver with the loop, and a subclass for each event loop | Chosen: `PilotDriver` (318b0aa) and `LeaderDriver` (e998bf7) |

The simulator's two files lost 49 and 33 lines, but the total did not shrink: the abstract methods and imports cost
more than the copies did. The gain is coverage. The planted bugs "acknowledge before the commit", "Grant before the
commit" and "Confirm before the commit" now patch production code instead of the simulator's. No seed of 400 failed
with the real loops. The cost is one more Python call for each effect of a pilot, which was not timed.

Sharing the pilot's `read_queue` block failed. It awaits a commit in `finally`, and the simulator drops the
coroutines of a killed process, so the garbage collector reported "coroutine ignored GeneratorExit". It stays in
`pilot/task_service.py`, which now has the clients' calls.

A longer run from seed 7,300,000 then failed `liveness` in 4 of 1,200 seeds. The drivers were not the cause.
Tasks had just begun to get their signal one notice period before the walltime (dd05845), so a pilot of 12 to 13.3 s
with a notice of 12 s had under 10 s for the workload's tasks of up to 10 s, and killed one in every attempt. The
workload now adds the notice period to the drawn walltime, which restores the 12 to 40 s that tasks had before.
Those four seeds, and 1,000 from 7,400,000, then passed at 92c0e88.

## Defects that the second review found

The searches for repeated lines and unused names found none. All came from reading, and each has a test that failed.

| Defect | Cause |
| --- | --- |
| `--array 0-10:2,1-10:3` ran indexes 4 and 10 twice, although `1-5,5-9` was refused | The check compared only a range's start with its neighbour. It now solves the congruence of each interleaved pair, with a limit on their number |
| `task export --format csv --stdout` split a row at a carriage return, and the rest escaped the check for formulas | Python 3.11.7's `csv` quotes only the line breaks that are in `lineterminator` |
| A pilot that was resized while starting got its former size, even above `max_nodes` | The claim kept the size from its opening. It now returns to the queue. A reclaim after the start would have killed other pilots' tasks for nodes that nobody needs |
| `task resubmit` copied failed workers, which then ran outside their pool and its lease | A worker is a task |
| An exception in a generator from `on_offer` ended the allocation | The generator ran after the handler had returned |

## Defects that the third review found

It read the containment, the store, the TLS layer, the waste simulation, the gate and the Slurm bridge, and the changes
since 0.2.0 to the handoff, cluster time, ordered calls, the election and result directories. Each defect has a test that
failed. All three are in new code, and on a path that only an error reaches.

| Defect | Cause |
| --- | --- |
| A restarted pilot that could not list a staging directory never published its results, and started their dependents | The recovery dropped the reply's errors, and the next stored list dropped the directory. The listing is now repeated |
| `task wait` exited with 0 while a result directory was missing, and named the errors of tasks that it did not await | Only the text had the error, and the error was the whole queue's |
| A replica could claim the election without waiting for a witness, so a wrong wall clock could end pilots | The need is known only after the first tracked heartbeat, up to 0.37 s after the store returns, and the early failover claims after 0.15 s. The simulator tracks and polls in one loop, so it cannot show this |

| Option while a directory cannot be listed | Result |
| --- | --- |
| Serve the queue only after the listing | One unreadable directory of an old run would stop every task. Not built |
| Hold every dependent | The same for every new workflow, and a purge would not end it. Not built |
| Store the failed renames | A new stored value, which still misses a crash between the commit and the rename. Not built |
| Hold the dependents of unpurged successes that the recovered queue had an id for | Chosen. It needs one integer |

These suspicions were wrong:

| Suspicion | Why it is safe |
| --- | --- |
| The emptied init could start a process after the proof | The agent reads the seccomp mode and the thread count before the children, and strict mode cannot be left |
| A postponed outcome makes the pilot repeat a finished task | A session with attempts ends only by `Attached` or `OwnershipEnded`, which keep their order behind the outcomes, or after a node lease |
| The early failover shortens the time in which a deposed leader stops renewing leases | `lease_margin_s` exceeds `authority_timeout_s` by itself, without the election's wait |
| A request with another `clock_id` kills tasks before its refusal | Its cut-off precedes its arrival, and a claim checks that before it selects nodes |

## Left as it is

| Finding | Reason |
| --- | --- |
| `agent/fence.py` (about 440 lines), `pilot/dispatch/dispatcher.py` (410), `scheduler/ledger.py` (390) | Each is one state machine. A split would spread its transitions over several files |
| `pilot/queue/task_queue.py` (about 410 lines) | It applies the log's records, and has no second job of more than 30 lines |
| A dependent that waits for a result directory also holds the later tasks of its shape | The launch window offers one task for each shape. To skip it, `ReadyIndex` would have to block a lane again |
| `simulation/faults/agent.py` repeats the `match` over the fence's effects | Each arm is I/O or its model, and the order of steps is the fence's list of effects, which both run |
| The simulator has its own campaign, and its own cancellation and purge calls | The campaign is mostly calls to etcd. `TaskService` reads the store's usage and output files, which are not modelled |
| `agent/containment/output.py` calls `os.fsync` beside `files.sync_path` | It syncs descriptors that were opened before the init dropped its privileges. The helper opens a path |
| `pilots.json` has its own atomic write | `files.py` writes mode 0600, which would hide this documented file from other accounts |
| `parse_count` is in the simulator's command and in `benchmarks/command_line.py` | Three lines, and the benchmarks are not installed |
| `local/cluster.py` both creates a cluster and manages its processes | Creation uses nearly every process method, so a second class would be the first one's only caller |
| `cli/job.py` and `cli/urgent.py` have similar commands | The logic is in `cli/runs.py`; what repeats is Typer's signatures |
| `scheduler/api/routes.py` compares an endpoint's function with three handlers, for admission and the quota | It could be two columns of the route table. It is on the urgent request's path |
| `functions/worker.py` and `integrations/snakemake_worker.py` both parse a worker request | Two lines, on the path of every function call; their loops differ, since one forks |
| `simulation/faults/`, `cli/` and `benchmarks/` are long flat lists | Each has one subject, with one file for each model, noun or benchmark |
| `home`, `is_dismissed` and `loan_slack_s` are not standard terms | They are stored fields or configuration keys |
