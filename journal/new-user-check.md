# The manual, run as written

**Problem.** The tests call the SDK and start daemons as child processes. So nothing had run the units under
systemd, `rsync`, `store recover` by hand, the hook example or the peers' snippets, and nothing noticed when a
command in the manual was wrong. A model that had not written the code followed the manual, as a temporary
account on a fresh clone. Timings here are from an overloaded machine and are no figures.

## A test host with systemd

| Option | Result |
| --- | --- |
| systemd in a container | Not tried: it creates cgroups on the shared machine |
| Five QEMU guests under software emulation | They booted, and a new store formed. Once the schedulers ran too, every guest's one CPU was saturated, the start gate's 1 s surveys timed out, and no quorum formed in 7 minutes. With the schedulers stopped, the members passed the gate within 30 s |
| Five User-Mode Linux guests | **Chosen.** Python runs at native speed, and only system calls are slow. A leader was elected within 25 s |

The guests ran Debian 12 with systemd 252, Linux 6.1, etcd 3.4.16 and Slurm 22.05, on a bridge in a private network
namespace: three heads, two nodes, `/shared` on NFS, and two users' accounts. Two traps: the guests drop TSO frames,
so the bridge needs `gso_max_segs 1`, and a guest loses its tap device in `reboot`, so it must be started again.

## What was wrong

| Who met it | Fault | Fix |
| --- | --- | --- |
| Anyone | Each page's first example left its cluster on disk, so the next page's `pilot start` or `local up` was refused | They end with `--delete-data` |
| Beamline | A command that could not start showed only `exit code 127`. The cause was in a log that nothing named | A failed wait names the command that shows it |
| Beamline | `beamline_trigger.py` ended with a traceback for the scan name `scan 43.h5` | It prints the message and its exit code |
| Pilot owner | `1 failed` named no next step, and `task logs` without `--stderr` was empty | As for the beamline |
| Pilot owner | The four Parsl and Dask snippets used names that they did not import | Complete, and tested |
| Operator | `site enrol store1 ...` lacked `--site-dir`, and `rsync` failed because no step created `/etc/nodelease` | Both corrected |
| Operator | The first urgent command failed, because the administrator's working directory is not on the nodes | The installation ends with a command that works |
| Operator | **The rolling restart's conditions held while the daemon was still down.** `status` answered after 1 s for each of three replicas whose port was closed, and `pilot list` said `running` with one service host of two. A script would have stopped all of them at once | `doctor`, and the count of service hosts |
| Operator | **`store restore` failed after all members were stopped**, because the installation named only `etcd` | `doctor` warns, and the step names `etcdutl` |
| Operator | `doctor` did not check `output_directory` on the machines that serve logs (seen in its output, not as a failure) | It does |
| Operator | A client that abandoned a slow pilot left an ERROR with a traceback in its log | It is an ordinary 400 |
| Operator | The bridge's step did not say which files its unit needs, and the unit could not be given `PATH` or `SLURM_CONF` | It reads `/etc/nodelease/environment` |

A wrong guess: `usage --until NOW` showed no work for a pilot that had ended a minute earlier. That is the documented
resolution of 5 minutes, and the total without `--until` was right.

## Checklist

Everything below passed, after those fixes. "Small" means fewer nodes, tasks or days than written.

| Page | Run |
| --- | --- |
| README | `make demo` and the quick start; `make test` for `tests/client`, `local` and `agent` (270 passed, 2 skipped) |
| cli, tasks, scheduling, monitoring | Each block, each command of the tables, each form of `TIME`, `/metrics` against the documented names, and `promtool check rules` |
| local-cluster | Each block, with the loss of a store member's disk; `make lint`, `check-install`, `benchmark NODES=14`; small: `test-slow`, `test-simulator` |
| api, python, allocation, integrations | `curl`, both OpenAPI documents, and each Python block and `snakemake`, small. They are now tests |
| examples/ | Each docstring's commands. The checkpoint took its 60 s and resumed at step 35 |
| deployment | Steps 1 to 8 from wheels, `pip install .`, the hook, drain and removal, the three stages of a rotation, a new admin token |
| store | `run`, `status`, `backup`, `restore`, and each row of the recovery table |
| slurm, slurm-job | On the guests, small: the partitions, `[pool]`, the unit, `--batch-script`, both `scancel`, and the job script as an ordinary user |
| simulation | 30 days of Theta with plots; small: the other three |
| performance, scale, verification, limits | Each benchmark, small. `scale.py --config` with `node_host.py` ran on one machine, with a private `/dev/shm` |
| guarantees, fault-simulator | Small: `test-faults`, `test-operations`, `test-slurm`, `test-peers`, `pytest tests/store`, seeds and `--trace` |
| limits | `make test-fuzz FUZZ_FACTOR=10`: 19 passed |

| Under systemd | Result |
| --- | --- |
| `systemd-analyze verify` of the five units | No message |
| Restart of an agent, or a reboot of its node | Its attempts are `lost`, not failed, and run again. The other node's continue |
| Restart of each service host; a store outage until `store recover` | The running attempts continue |
| A hook that fails on one node | That node is quarantined with the hook's message, and rejoins by itself once it succeeds |
| Rolling upgrade from 0.2.0, with `pip` run beside the old daemons | 150 tasks succeeded, and each wrote its line once. An urgent request was granted between the steps |
| Power loss of all five machines, the NFS server among them | Everything returns unattended, with every task and result |
| A command's limits | 1,024 descriptors of 1,048,576, unlimited locked memory |

| Not run as written | Why |
| --- | --- |
| `hq worker start` | No `hq` program was available. `--worker-command` ran, and reported that |
| `tar -xzf etcd-v3...` | No release archive was available. It ran on an archive of empty files with that layout |
| The whole of `make test`, `.ci/run` and the other test targets; `promises_hold`; the benchmarks at full size | They need the machine to themselves. `promises_hold` was only collected |
| A rolling restart between the stages of a rotation | All daemons restarted at once. `make test-operations` has the rolling form |

`tests/examples/test_documented_code.py` now parses every `nodelease` line of the manual's blocks, the examples and the
units, runs the Python blocks and checks the links. `tests/peers/test_documented_code.py` runs the peers' blocks.

## Files as users save them

209 variants (line ends, encodings, delimiters, title rows, other spellings) of `site.toml`, `client.toml`,
`settings.toml`, the three kinds of task file, a trace and a host list went through the product's readers. None was
misread, and each rejection named its cause. A CSV value reaches the command as typed, so a decimal comma or a
non-breaking space stays.

## Left as it is

- A submission with a key that the SDK had to repeat prints `already accepted`, although the user sent it once. The client
  cannot tell its own unanswered copy from an earlier call. Without a key it can, and prints `accepted`.
- `task export` has no column for the command, so the input of an `--each-line` task needs `task show`.

## The repeat for 0.3.1

A new account ran `make demo` and the README's commands on a fresh clone, then a CSV pipeline with result directories and a
resubmission, urgent requests that fail in four ways, a drain, a backup, the `find` for old logs, and a rolling restart with
lower `[timeouts]` under running tasks. Nothing failed. Left: a file of which only some keys are new prints `accepted` with all
its ids. `hq worker start` and the `tar` line for etcd have still not run on the real programs: neither conda-forge nor Debian
has `hq` here, its wheel has only the library, and no registry has etcd's release archive.
