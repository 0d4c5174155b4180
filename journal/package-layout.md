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

## Left as it is

| Finding | Reason |
| --- | --- |
| `agent/fence.py` (437 lines), `pilot/dispatch/dispatcher.py` (409), `scheduler/ledger.py` (388) | Each is one state machine. A split would spread its transitions over several files |
| `pilot/service.py` has the process's I/O and the clients' calls | The calls use its commit wait, snapshot position, lease renewal and agent links, so a second class would need most of the first |
| `simulation/faults/` repeats the order of steps of the three services | The services use asyncio and the simulator has its own loop. One implementation needs an abstraction of the loop on the hot paths |
| `cli/job.py` and `cli/urgent.py` have similar commands | The logic is in `cli/runs.py`; what repeats is Typer's signatures |
| `scheduler/api/routes.py` compares an endpoint's function with three handlers, for admission and the quota | It could be two columns of the route table. It is on the urgent request's path |
| `functions/worker.py` and `integrations/snakemake_worker.py` both parse a worker request | Two lines, on the path of every function call; their loops differ, since one forks |
| `simulation/faults/`, `cli/` and `benchmarks/` are long flat lists | Each has one subject, with one file for each model, noun or benchmark |
| `home`, `is_dismissed` and `loan_slack_s` are not standard terms | They are stored fields or configuration keys |
