# Caveats that were faults

We reread README.md, every page of docs/ and every warning in the source at 0.2.0, with one question: does it describe
a wrong result, a loss or a leak under default settings? An option or a note does not count as a fix.

## Fixed

| Caveat | Consequence | Fix |
| --- | --- | --- |
| Output is discarded if its file cannot be written | `succeeded`, an empty log, and a line in one agent's log | The cause reaches `show`, `logs` and `wait`. The written part stays |
| `output_directory` must exist | A root agent created it on the local disk below a missing mount, and `logs` printed nothing | The agent refuses to start. A missing log of an exited rank is an error |
| Output is truncated at 4 GiB | A loss on a healthy file system | The limit is gone |
| Calls are not ordered | A late `drain` undid a `resume`. Worse and undocumented: a late `cancel --all` or `purge --all` reached later tasks, and a late `token create` undid a revocation | Numbered copies; tokens are created only if absent |
| `attempt_count` may be too low | 1 for a task that started twice | The record that closes a lost session names the held tasks |
| A failed rename of a result directory is logged | Dependents ran without `DIR/ID`; one that globs `DIR/*` computes a wrong answer | Refusal at submission, retries, dependents wait, `wait` reports it |
| No notice at the end of a walltime or a loan | A checkpointing task lost its work | The grant carries the signal and the notice |
| An `urgent` token without a quota has no limit | One mistyped `--nodes` could kill every task | Half of the cluster by default |
| The soft `RLIMIT_NOFILE` is raised | `select` fails or corrupts memory above 1,023 | Only the init raises it |
| Idle HTTP connections have no limit | A leaking script could take the descriptors of agents | 4,096 and 10 minutes |
| A submission to an ended pilot says nothing | Tasks that never run | A warning from the SDK, and `is_pilot_active` in the receipt |
| After exit code 4 only a keyed submission may be repeated | Duplicate tasks | The error names the generated key |
| `Client` has no timeout on name resolution | No answer by an urgent deadline | A lookup thread, and the former addresses |
| Under cgroup v1, Slurm's SIGKILL can reach a task first | A task recorded as failed | That outcome waits 1 s. This is a time bound, not a proof, and it ran against a simulated order only |
| The fixtures' pilots have a walltime of 300 days | Nothing yet: the test also passed 400 days earlier and later, on the path of ended pilots | The test pins the schedulers' wall clock |

The wall clock after an outage is in cluster-time.md, and lease expiry at 10,000 nodes in reconnect-storm.md.

## Inherent limits

| Caveat | Why it stays |
| --- | --- |
| A task can run twice; an unsynced spool is lost with the machine | The work is recomputed, and one result is recorded |
| A request that fails later may have killed tasks | The kill must precede the grant. They are requeued without a retry |
| A call that ends with `unavailable` may take effect later | Its outcome is unknown by definition |
| An immediate refusal counts nodes that have just fallen silent | Failure detection takes `node_timeout_s` |
| A leader cut off from the nodes resigns late; a stream of urgent requests delays a job | They cost time, and the answer is explicit |
| The SIGKILL of a long notice comes early if the pilot is down | Exclusive ownership needs the lease |
| `ssh`, systemd and Docker escape; resources are not enforced | They need cgroups, which the product does not use |
| An agent without root, and a local cluster, do not isolate users | One account cannot. Deployments run as root |
| Old events without an archive, and ended requests, are dropped | Configured retention. A query for them is an error, not a wrong answer |
| A purge deletes what an older backup needs; a restore loses what followed it | The user asked for both |
| Tokens stay valid while the store is down | No revocation can commit then |
| Dask loses scattered data in a short grace; Snakemake's `update()` and `protected()` outputs | The peer's own state. The first and the last fail with an error; `update()` is a side effect of a repeated step |
| Dask's disk shuffle; an existing `DIR/ID`; an oversized task | Refused with the cause |
| `slurm exec` is not replicated; a preempted holder loses a rank | One job's disk is all there is; the rank is reported |

The source's other warnings (spool, archive, hooks, store maintenance, undeletable output) precede a retry or a
fallback that loses nothing.

## Delayed copies

| Option | Verdict |
| --- | --- |
| A version on each node and pilot, read before the call | It needs a rule for each pair of operations (a resize must not cancel a stop), and a removed node has no record |
| Stored call ids | A new record type, which replicas of 0.2.0 cannot decode, and a second mechanism for pilots |
| A cache of responses by call id | A receipt can have 20 MB |
| Closing the socket with a reset | A paused server has the bytes already |
| **Copy numbers in memory** | A client listens only to its latest copy, so the server needs only the highest number, and only of calls that were repeated |

Memory suffices for a pilot: a late copy is on a connection to one process, and a replaced process is fenced. A
replica can lead again, so the leader first redirects a copy to itself with its term. That is one more round trip for
a drain, a resume, a removal, and a pilot's start, resize or stop, and none for tasks or urgent requests. Copies of one
call also run one at a time, or a slow purge could outlast the retry that answered. Any replica serves tokens, so they
use a conditional write instead.

## The attempt count

The simulator got the check `attempt_count`, and 3,600 seeds of the unfixed code passed it. The fault needs an
unlogged launch, the loss of that node, a second silent node and a second failover in one window. A directed test on
the pilot's harness showed it at once. So random seeds were no disproof. `NODELEASE_ATTEMPT` never repeats: a number is
committed before its launch, and `one_attempt` checks that in every seed.

## Output

We considered failing a task whose output is incomplete. Its exit code is its result, and a full disk would then fail
a whole queue whose real results are elsewhere. Blocking the command until there is space would stall urgent work. The
limit of 4 GiB protected nothing against an array of runaway tasks, and a task can write to that file system itself.

## The notice before a loan's end

Fencing the node early in the scheduler needs no new field, but it ends a firm loan in the ledger and fails during an
outage. So the agent sends the signal. A notice takes its length from every loan: the default 2 s would be 5% of a
window of 20 tasks of 2 s, against a target of 90%, for tasks that SIGTERM just kills. Using `return_margin_s` for it
would risk late returns. So a loan has the notice only for a pilot that set a signal or a longer notice.

## The default quota

`urgent_headroom_nodes` (10%) would refuse the site's own request for 30% of 1,000 nodes, at the moment of an
emergency. A mandatory option would break `token create --role urgent`. Half of the cluster allows that request and
leaves pilots the rest. Stored tokens keep their rights, and `token list` marks them as `unlimited`.

## Changed timeouts

0.3.0 only told operators to stop the pilots first. The pilot's harness shows two attempts at once in four cases: a new
pilot process with a shorter `node_lease_s` or `outage_limit_s`, or a former one with a longer. So raising a value was as
unsafe as lowering it, because the schedulers restart before the service hosts. The other timeouts only decide when a
daemon acts, or are applied by the daemon that owns the risk (`return_margin_s`).

| Option | Verdict |
| --- | --- |
| Daemons refuse a peer with other values | A rolling restart would be an outage, and a lease outlives the daemon that granted it |
| The agent caps each lease at its own value | Agents restart last, so a lowered value stays unsafe. It does not cover `outage_limit_s` |
| The pilot logs the longest values that it has seen | It can miss a whole term of a leader with a longer lease |
| **The pilot's record has the longest values of any leader, and the pilot uses only those** | Chosen. A leader commits them before its first message. A lower value waits for the pilot's next start |

## Logs of urgent requests and jobs

They are the only copy of a command's output, and the 2,000 retained records can cover less than a day. Deleting a log with
its record, or at a default age, would lose data silently. Slurm never deletes a job's output either. A retention key
would put a scan of a shared file system into the leader, for what one `find` in the site's cron does, so the manual has that line.
