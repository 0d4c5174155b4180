# Urgent requests across a fault

The storm had been timed with a machine failing, but not profiled. `benchmarks/tail.py --steps` now splits each
request into the storm's four steps, and has a silent variant (SIGSTOP) beside each kill, because a machine that
fails resets no connection. Unless stated, figures are of real processes: 300 of 1,000 nodes on one VM with 32 vCPUs.

## Frozen pilots: the benchmark was slow, not the product

Two runs of 300 requests had exceeded timeouts of 450 and 520 s without output. With progress lines, one run took
489 s and passed the gate: a round takes 1.3 s, of which the request is 0.23 s. The rest is the command, the
regrowth and the listing of 1,000 processes. The timeouts were simply too short.

| Rounds | 1-30 | 31-60 | 61-90 | 91-120 | 121-150 | 151-180 | 181-210 | 211-240 | 241-270 | 271-300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Their duration, s | 67 | 51 | 57 | 39 | 38 | 40 | 39 | 39 | 40 | 41 |
| Start latency, p50, ms | 302 | 276 | 240 | 230 | 224 | 227 | 228 | 227 | 229 | 239 |
| Maximum, ms | 988 | 442 | 1,530 | 256 | 243 | 251 | 267 | 252 | 254 | 259 |

The vCPUs waited 233 s for the host, probably in the first 90 rounds, which hold the whole tail. Processes and descriptors
did not grow. The leader went from 105 to 132 MiB of history, and a store member levelled off near 260 MiB.
The pilots grew by 13 MiB each. In a separate run of one pilot with three times as many killed attempts, it grew by
10 MiB in the first 160 s and by 5 MiB in the next 240 s, so that is probably attempts that wait for a snapshot.

## Where the time went

Tasks of 3.4 s, nominally 2,000 a second. Three runs of 4 requests for each fault, alternating between `4beb0ff` as it was
before its rebase and the same tree without the three changes below. Each change acts on one fault, so each row is its gain alone.

| Fault | The step with the wait | Its p50 in each run: without | With | Start latency, p50: without | With |
| --- | --- | --- | --- | --- | --- |
| 5% of the agents are silent | Kill and proof | 1.49, 1.04, 0.98 s | 0.58, 0.55, 0.57 s | 3.79, 1.21, 1.16 s | 0.75, 0.70, 0.70 s |
| The scheduler leader is killed | Request and plan | 1.16, 1.11, 1.07 s | 0.57, 0.24, 0.27 s | 1.73, 1.49, 1.36 s | 1.12, 0.55, 0.96 s |
| The scheduler leader is silent | Request and plan | 1.42, 1.41, 1.44 s | 1.21, 1.09, 1.13 s | 2.99, 1.81, 1.76 s | 1.58, 1.43, 1.47 s |

The first pair ran on an overloaded host, with 127 and 26 s of waiting vCPUs. In each case the largest cost was a
timeout, and none could be shortened as such without more false alarms. So each change looks for further evidence.

### Silent nodes (`319c9e7`)

The timeout of 0.75 s ran from the last proof, about 0.2 s into the request. But a live agent answers within 0.25 s
even if its kill is slow. A node that is silent for 0.5 s, while four fifths of the others are clean and none has
made progress for 0.25 s, is therefore not merely busy. The 0.25 s of slack covers one TCP retransmission.
A node that has answered, and a larger silent share, keep the whole timeout. The 12 requests took 218 substitutes with the
change and 245 without. The cost: an agent that stalls for 0.5 to 0.95 s now costs another node's tasks too.

### A killed leader (`307b963`)

A follower whose leader has missed one and a half heartbeats dials its port. A refusal proves that the process has
exited: a paused or overloaded one still listens. The new term began 0.19 s after the kill instead of 1.05 s, in a trace
at 40 nodes. This also serves every planned restart. The guard key fences the old leader whatever the delay, and the
fault simulator already deposed live leaders at random, so safety needed no new argument.

| Not built | Why |
| --- | --- |
| A shorter `leader_timeout_s` | A leader at 19,500 nodes was deposed even at 1 s ([scale.md](scale.md#garbage-collections)) |
| A standing connection between replicas | It would save 0.14 s, for a new protocol |
| A resignation on SIGTERM | It misses crashes, and the probe covers both |

The start latency gained less than the first step: the kill step's median rose from 0.22 to 0.34 s. That was not traced. The
handoff may now overlap the greeting of 1,000 agents, on the same cores. The first step has a second mode near 0.55 s, probably
a request that found too few nodes reported and waited `SELECTION_INTERVAL_S`; planning sooner would choose among fewer victims.

### A silent leader (`4beb0ff`)

The election needs its whole second. The guess was that loading the ledger took the rest, but the trace showed the
term starting at 1.04 to 1.07 s, and the client arriving at 1.38 s. It had timed out at 0.4 s, waited 0.5 s, and tried
the dead leader again at 0.9 s, just before the election. It now leaves a replica alone until 1.25 s after the send
that timed out. The cost: a live leader that needs over 0.4 s for the clock is asked again 0.35 s later than before.

### The store's leader: unchanged

The wait is etcd's election, a random 0.5 to 1 s. A shorter timeout would turn slow fsyncs into elections, each
of which stops every commit. It was not tried then; [replica-heartbeats.md](replica-heartbeats.md) has the measurement.

## The other faults

A run of all nine scenarios at 1,000 nodes, 15 requests each, was ended by a timeout of 700 s while it checked the gate, so it
has no figures. Its progress lines showed 3 of 15 requests across a pilot's death at 0.9 to 1.4 s, and most near 0.2 s.
The host was overloaded, and the benchmark's own process still ran garbage collections, which it no longer does. The
cause is not known. The scenarios were repeated at 200 nodes, side by side on separate machines
([earlier-measurements.md](earlier-measurements.md#with-a-machine-failing)). There a pilot's or a service host's death cost nothing in 30
requests each, and none of the requests without a failed node took a substitute, so the shorter timeout raised no false alarm in 210.
