# Journal

Each file records one design decision: the problem, the options with their numbers, and the wrong guesses. Figures and test names
are those of their time. [bugs/](bugs) has the cause and the fix of single bugs, one file for each symptom. A *review* or an
*independent test* is a check by a model, apart from the work on the change.

## Ownership, the store and time

- [Baseline](baseline.md)
- [The ledger, epochs and the commit loop](ledger-and-epochs.md)
- [Cluster time across an outage of all replicas](cluster-time.md)
- [The commit before the intent](quorum-check.md)
- [Input that stops a scheduler](record-limits.md)
- [Store calls, fenced writes and the election](store-calls-and-election.md)
- [A checksum for each stored value](store-checksums.md)
- [A corrupt member, lost renames and the default etcd](store-integrity.md)
- [Replacing a Raft leader that commits nothing](store-watchdog.md)
- [The store's start gate](store-start-gate.md)
- [The site's id, and the generation of a restore](site-id-and-generations.md)
- [Jobs and requests after a restore](runs-after-a-restore.md)
- [The event log, node history and usage](event-log.md)

## Failures

- [Leadership under gray faults](leadership.md)
- [Urgent requests across a fault](failover-latency.md)
- [Replacing a silent head machine](replica-heartbeats.md)
- [Tasks through an outage of all head machines](head-outages.md)
- [Warm followers](warm-followers.md)
- [Telling a lost node from a slow one](lost-nodes.md)
- [Telling a node's faults from a task's](faulty-nodes.md)
- [Short deadlines under overlapping faults](short-deadlines.md)
- [The time that a gray fault costs a request](gray-fault-latency.md)
- [The reconnect storm](reconnect-storm.md)
- [Supervision of runs, and answers that are true](supervision.md)
- [Who decides how a rank has ended](rank-results.md)
- [Which known issues are limits](inherent-limits.md)
- [Caveats that were faults](caveats.md)

## Planning

- [The planner: demands, counts on a timeline, and a reconciler](planner.md)
- [Plans that undo each other](plan-stability.md)
- [Kills and losses that served nobody](needless-kills.md)
- [Accounts, charges and fair share](accounts.md)
- [Preferred labels: exchanging a finished selection](preferred-labels.md)
- [Maintenance windows as bookings](maintenance-windows.md)
- [Reservations beside scarce nodes: one booking, credits, and a search for moves](reservation-bookings.md)
- [Seven oracle seeds with urgent pilots, preemptible jobs and windows](urgent-work-seeds.md)
- [Victims from arrays, and a handoff's nodes in batches](victim-columns.md)
- [Loans: the return time, its margin, and the race](loans.md)
- [Waste: which nodes go, and when](waste.md)
- [The allocation API](allocation-api.md)
- [Trace replay: the real scheduler for a year of virtual time](trace-replay.md)

## The node

- [Containment: attribution, succession and who writes outcomes](containment.md)
- [A node that forks no Python](persistent-supervisor.md)
- [A command sets its own limits](child-calls.md)
- [An init that never waits for a file system](nonblocking-init.md)
- [Who gets a notice, and who counts as reclaimed](notice.md)
- [What happens to the processes that a command leaves](leftover-processes.md)
- [Private directories, pids and host names](private-directories.md)
- [The inherited environment and umask](inherited-environment.md)
- [The variables that select GPUs](gpu-variables.md)
- [Enforcing memory and cores](cgroups.md)
- [Dedicated nodes and health hooks](dedicated-nodes.md)
- [Site hooks](site-hooks.md)
- [The idle agent's memory](agent-memory.md)
- [Victims that hold memory](heavy-victims.md)
- [MPI worlds and steps](worlds-and-steps.md)
- [Batch scripts without Slurm, dependencies and arrays](batch-scripts.md)
- [Containers, and what a rank reports](containers.md)

## Tasks and workflow systems

- [Dispatch without a commit in front of each launch](dispatch.md)
- [Ten million queued tasks, and a queue that does not grow](queue-depth.md)
- [Task files, and calls that hold a pilot's event loop](task-input.md)
- [Who publishes a result directory](result-directories.md)
- [A published result is written once](write-once-results.md)
- [Python functions on warm workers](python-workers.md)
- [A call closes its own files](call-files.md)
- [A new process replaces idle workers](idle-workers.md)
- [A Dask task that appends starts at most once](dask-appends.md)
- [A Parsl workflow's apps have a lease](submission-leases.md)
- [Snakemake jobs](snakemake.md)

## Speed and size

- [Where the main job's time goes](where-the-time-goes.md)
- [Handoff latency](handoff-latency.md)
- [Asking a node before it is reclaimed](probe-before-kill.md)
- [The light storm after the robust node](light-storm.md)
- [The storms with one agent on each machine](storms-on-separate-machines.md)
- [A task takes the slots of its own pilot's tasks](task-preemption.md)
- [Urgent pilots](urgent-pilots.md)
- [Preemptible jobs](preemptible-jobs.md)
- [Task throughput](task-throughput.md)
- [Starting commands without a thread handoff](task-spawn-threads.md)
- [The leader's work for each request at 100,000 nodes](request-rate.md)
- [Gateways](gateways.md)
- [The API in its own process](api-process.md)
- [Bursts and overload](bursts-and-overload.md)
- [Sets of nodes between the leader and its agents](agent-table.md)
- [Sets of nodes in the store](node-sets.md)
- [Steps that change every node, and the shift at its full load](large-steps.md)
- [The scheduler at 10,000 nodes](scale.md)
- [The site with 4,000 real agents](site-of-4000-agents.md)
- [A loaded cluster of 100,000 nodes on separate machines](loaded-cluster.md)
- [The new features through each interface](feature-interfaces.md)
- [What the fixes since 0.4.0 cost](cost-of-fixes.md)
- [The measurements of release 0.6.0](release-measurements.md)
- [Earlier measurements](earlier-measurements.md)

## Slurm

- [The bridge to Slurm](slurm-bridge.md)
- [Guaranteed nodes beside Slurm](slurm-guarantee.md)
- [A cluster inside one Slurm job](slurm-allocation.md)
- [Tuned Slurm as the peer](slurm-as-peer.md)
- [Ending 300 holders at once](slurm-congestion.md)
- [The bridge on a site with job limits and unequal nodes](slurm-site-limits.md)
- [Asking Slurm whether a script can start](slurm-start-check.md)
- [The bridge on separate machines](slurm-separate-machines.md)
- [Where the time goes between clean nodes and a batch script's start](slurm-start-delay.md)

## Interfaces and documents

- [The client: start time and failover](client.md)
- [The local cluster](local-cluster.md)
- [Access, limits and fuzzing](access-and-limits.md)
- [One error, in the terms of each interface](error-messages.md)
- [The audit: one rule where calls enter](audit.md)
- [Reload, and the revocation of a certificate](reload.md)
- [Logins through MUNGE, and OIDC](site-identity.md)
- [A dashboard that answers questions](dashboard.md)
- [The end of a long output in the dashboard](dashboard-output.md)
- [The shape of the manual](manual.md)
- [The manual, run as written](new-user-check.md)
- [Package layout](package-layout.md)

## Tests

- [One queue of tests, each on cores of its own](test-runner.md)
- [The time of `make test` on 2 cores](test-time.md)
- [Reproduction scripts became tests](reproductions-to-tests.md)
- [Testing and merging the benchmarks, and observing the storm](benchmark-tests.md)
- [The probe and the gate](probe-and-gate.md)
- [The promise check](promise-check.md)
- [The fault harness, and what it found](fault-harness.md)
- [The fault simulator, and the bugs that it found](fault-simulator.md)
- [Checking the planner's decisions, and the two planners on the same traffic](planner-checker.md)
- [Searching epochs, leases and cluster time exhaustively](exhaustive-search.md)
- [Faults on separate machines](separate-machines.md)
- [Power losses under the promise check](power-losses.md)
- [Finding rare faults: seeds against reading](reading-for-races.md)
- [New features during a rolling upgrade](upgrade-checks.md)
- [What the code assumes about its dependencies](assumptions.md)
