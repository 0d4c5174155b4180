# Replacing a silent head machine

## The problem

A head machine that loses power or its network resets no connection. A request across that took 0.9 to 1.6 s, and nearly all of it
was waiting, in four places:

| Wait | It was | Why it could not simply be shortened |
| --- | --- | --- |
| A follower counts the leader's silence in the store | 1 s | The leader's commits share a thread with planning and garbage collection, so a long step looks the same |
| etcd elects a leader | 0.5 to 1 s | It was assumed that a slow fsync would become an election |
| A call to the store is sent to the next member | 0.2 s, up to twice | A shorter delay multiplies the writes to a store that is merely slow |
| The client's call times out | 0.4 or 1.25 s | A shorter timeout drops connections to a leader that is merely busy |

The first two added up when one machine led both, because silence counts only while the store answers.

Each has the same cure: a timeout cannot tell slow from dead, so get evidence that can. Safety rests on none of it. The guard key fences a
deposed leader whenever it is deposed.

## The design

**A child process of each replica sends heartbeats** to the other replicas, over TLS on the existing port, ten in each
`replica_timeout_s`. It reads its parent's `/proc/PID/stat`, so the two share no pipe and no lock:

| The leader's process | Its heartbeats | A follower claims after |
| --- | --- | --- |
| Its machine is off or cut off, or it is stopped or has exited | None | `replica_timeout_s` |
| Sleeps without committing: it hangs on I/O, or is cut from the store | Say so | `leader_timeout_s`, 1 s, as before |
| Computes, or waits for a processor or the GIL | Say so | `authority_timeout_s`, 3 s, so an endless loop is still replaced |
| Is of release 0.3.1, or there are fewer than three replicas | None ever | `leader_timeout_s` |

Two rules keep a follower's own trouble from deposing a leader. Silence counts only while the third replica is heard without a gap, so a
follower that was paused or cut off counts none. And it counts only from the leader's last commit, so a broken link between two
replicas deposes nobody. Unlike the silence in the store, it runs during etcd's election.

**A waiting call to the store polls the members' status** after 0.1 s, and goes to a new Raft leader at once. A status needs neither a
quorum nor a disk. Only replicas do this: 300 pilots would send 36,000 polls a second to a slow store.

**An urgent call that is 0.1 s old holds a long poll at the next replica** (`GET /v1/leader`), and leaves its own exchange when that
names another leader. That replica claims 30 ms before the other, so the poll's connection is usually the one to the new leader.

**A leader that resigns vacates its guard**, so nobody waits for a timeout.

| Not built | Why |
| --- | --- |
| A thread in the replica | It needs the GIL, which a garbage collection holds for 0.1 to 2.5 s at 100,000 nodes |
| Probing the leader's kernel with a connect | It needs no process, but a stopped process still accepts |
| UDP heartbeats | Every site's firewall would need a new rule, and they would need their own authentication |
| An etcd lease | Its minimum is 1 s, and a new Raft leader extends every lease |

## What each timeout costs

### The store's election

`store_elections.py`, 50 commits of 4 KiB a second. Four stores with different timeouts ran at the same time on the same three VMs of 4
vCPUs, so each row has the same conditions.

| `store_election_timeout_s` | 0.1 | **0.15** | 0.25 | 0.5, as before |
| --- | --- | --- | --- | --- |
| The longest commit when the leader's machine stops: range | 0.12 to 0.21 s | 0.17 to 0.25 s | 0.26 to 0.45 s | 0.51 to 0.83 s |
| Such stops | 12 | 10 | 13 | 12 |
| False elections: idle, 140 s | 0 | 0 | 0 | 0 |
| 16 spinning processes for each vCPU, 90 s | 0 | 0 | 0 | 0 |
| A bulk writer on the same disk, 90 s (commits up to 0.19 s) | 0 | 0 | 0 | 0 |
| Disks capped so that a commit takes 0.05 s, 100 s | 0 | 0 | 0 | 0 |
| 0.3 s, 60 s | 28 | 2 | 1 | 1 |
| 1.2 s, 90 s | 6 | 0 | 0 | 0 |
| The longest commit at 1.2 s, while each machine stops in turn | 2.4 s | 2.8 s | 2.5 s | 2.8 s |

The fear had been that a timeout below the fsync would never elect anybody. It did not happen: a member that waits for its disk does not
tick either, so slow disks slow the timers too. The default is 0.15, the shortest that did not multiply the false elections. One
cost at most 0.5 s. A local cluster keeps 0.5, because no member of it can lose its machine alone.

### The replicas' timeout

A follower logs each silence above half of `replica_timeout_s`, so one run shows what shorter timeouts would have cost.

| Where | False failovers | Silences that came close |
| --- | --- | --- |
| Four idle local clusters with 0.05, 0.1, 0.15 and 0.2 s, for 10 minutes on 32 vCPUs at a load of 700 (2,500 at most) | 0 in each | Three of 0.03 s, and one of 0.19 s, in which the leader committed before the claim |
| An hour at 8,060 nodes and 40 requests a second, the leader 70% busy, 0.2 s (`98ae73f`; 144,069 requests, all granted, and the gate passed) | **0** | None above 0.1 s |
| 100,000 nodes, 15 minutes, 0.2 s | **1**, while the leader's machine sent 180 MB of grants for a request of 10,000 nodes | 0.10, 0.14 and 0.19 s, while the pilots started |

The default is 0.2. A stall of 0.19 s occurred both on a busy host and at size, and 0.15 gained little, because the store's election takes
as long. The false failover was probably the heartbeats queuing behind the grants in the machine's tunnel; that was not traced. It cost no
request and no task. A site that sends such requests over a slow network can set 0.5. Above `leader_timeout_s` the option only harms:
a lost leader that was computing is then replaced after 3 s.

An earlier version counted only a runnable main thread as computing. In an overload at 100,000 nodes it deposed a leader that most likely
waited for the GIL behind its handshake threads, so the process's CPU time now counts too.

## The result

`head_faults.py` during `scale_shift.py`: three head machines of 4 vCPUs, each with a store member, a replica and two gateways; 8,000 model
and 60 real agents, 30 pilots, 1,000 waiting jobs, loans, and 30 requests a second, which keep the leader 45 to 60% busy. The machines are VMs
joined by tunnels, and their speed varies from run to run by up to a factor of 2. The samples are the requests that had not started at
the fault and were sent at most 0.5 s after it. Nearly all ran on model agents, which kill nothing. In a series of pauses, two in five hit
the machine that leads both, and one in five each the scheduler's leader, the store's leader, and neither.

| Run | Faults | Samples | p50 | p99 | Maximum | p99 away from the faults | Gate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `71cc409` | 16 pauses | 283 | 0.33 s | | 1.02 s | 0.41 s | Passed |
| `f615e7b` | 20 pauses | 378 | 0.21 s | **0.59 s** | 0.68 s | 0.33 s | Passed |
| `4ce8442` | 19 pauses | 388 | 0.22 s | **0.67 s** | 0.85 s | 0.45 s | Not awaited |
| `52abac3`, with `replica_timeout_s` 0.15 | 11 pauses | 227 | 0.18 s | | 0.72 s | | Passed |
| `cb2638c` | The leader's machine: 5 cuts, a power loss, a new disk | 128 | 0.28 s | | 0.67 s | | Failed later, in a restart of all |

The target of 0.6 s is met in one of the two runs with 300 samples, and missed by 0.07 s in the other. The floor is the detection, 0.2 to 0.25 s, plus the request's own
latency, whose p99 without any fault is 0.33 to 0.45 s here. The takeover adds 0.03 to 0.09 s. So what remains is the leader's speed, or
timeouts that the table above argues against. The old release was not run on these machines, and the versions were not alternated.

With the former election timeout of 0.5 s, and everything else as now, the slowest request across a pause of the store's leader alone took 1.08 s
in two faults, against 0.68 and 0.85 s in four each. The same run tried to turn the heartbeats off with `replica_timeout_s` 100. That
measured the 3 s above instead (1.5 to 6.7 s), so their gain alone is known only from the timeouts: 0.8 s, and more when the store elects too.

| Other faults, at that size | Result |
| --- | --- |
| A restarted head machine, while 8,000 agents shake hands with it | Requests took up to 2.0 s for 8 s. All those agents share one machine |
| A rack of 1,350 agents stops for 8 s | Requests took up to 1.0 s |
| All three head machines are killed, and restart after 5 s | The term starts after 11 s. Every request was granted, the slowest after 14.6 s, and the backlog was gone 29 s after the fault. The gate passed |

[warm-followers.md](warm-followers.md) has the figures at 100,000 nodes.
