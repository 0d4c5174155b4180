# New features during a rolling upgrade

The changelog asked users to wait with seven features until the upgrade was complete, and nothing enforced that. Release 0.5.0 forbids
unknown fields in a spec and knows no account or maintenance record, so one such record kept its replicas from leading. Its agents read
`--signal-target handlers` as the default, and its pilots never confirm an urgent start.

One rule replaces the notes: a call that uses a new feature is refused while a daemon that it involves is outdated.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where | In the API, after the lookup of a retry | In the state machine: every simulation would need a model of the releases |
| How a daemon states it | `FEATURE_LEVEL` in the hello | The version string: a development build has that of the previous release |
| Which agents count | The connected ones, in a set that follows the hellos | The ledger's nodes: a dead one would block the feature, and each call would scan all |
| How a new leader knows that a dead replica is upgraded | The `ShareRecord`, which is stored as soon as all replicas read it | A stored set of nodes: a pool can have no node. Reports alone: they expire after 3 s |

A cluster that starts with an empty ledger has no old replica, so it waits for none.

A pilot checks only its present nodes. The leader's knowledge would need a new `Allocation` for every pilot when the last old agent
leaves. So a pilot can get an old node later, and its placement starts no task with `preempt` or a container there.

## Checking the upgrade from 0.5.0

| Method | Found |
| --- | --- |
| A comparison of every option, SDK parameter and configuration key, with their defaults | Nothing is removed; each changed default has an upgrade step |
| 0.5.0's tests of the examples, the command line, the SDK, functions and peers, on the new source | 35 of 483 failed: by a change that has an upgrade step, or on private names, layouts, mocks and timeouts |
| 0.5.0's command line on a cluster with every new kind of record | One interrupted job broke the overview: `msgspec.structs.replace` runs `__post_init__`, which set the state that only a decoder may set |
| `pip install` into the environment of running daemons | Nothing in the test. From the source, a replica of 0.5.0 cannot use a gateway that it restarts afterwards |

Under a request every second, the upgrade test's large job never started: each request moved its plan, and so extended the loan that it
waited for. The test now pauses the requests for that job.
