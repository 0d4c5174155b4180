# The local cluster

## Problem

One command must start up to 1,000 agents and their control plane, many clusters must run side by side under
pytest-xdist, a killed daemon must return at the address that its peers know, and `down` must leave nothing.

## Decisions

**No supervisor.** A launcher forks the daemons, records them and exits. A resident supervisor would be one
more process whose death needs handling, and nothing may restart a killed daemon anyway. The cost is that
`local start` pays for the imports again.

**One IP address for each daemon.** Ports from `bind(0)` lie in the ephemeral range, where any outgoing
connection can take the port of a daemon that is down. Fixed ports on 127.0.0.1 need 1,000 free ports for each
cluster and a registry. A random /20 of 127.0.0.0/8 with one random port pair needs neither. The source
address of a loopback connection is still 127.0.0.1, so the store's certificates list it too.

For the same reason no daemon listens on port 0 of 127.0.0.1. Connections to different peers share a source port, but `bind`
needs one that no connection has, not even in TIME_WAIT. So a busy neighbor made agents fail with EADDRINUSE on their PMI
listener. With 400 ephemeral ports and as many closed connections, every `bind` on 127.0.0.1 and 0.0.0.0 failed, and none on
another loopback address. A retry would have waited for up to a minute. The listener is on 127.0.0.2.

**`down` sends SIGKILL, parents first.** Every daemon must survive a crash anyway, and SIGTERM does nothing to
a stopped process. The order matters: an agent that outlived its task would record our SIGKILL as the task's
result. Recorded pids miss a daemon whose launcher died between the fork and the record, so an environment
variable marks the processes too.

**The agents share one session.** With autogroup scheduling the kernel divides the CPU between sessions, so
1,000 sessions would leave the scheduler's leader 0.1% of a saturated machine. This is reasoning: a session for
each agent was not measured. With one session the leader kept its first term in all runs below.

**`client.toml` appears last.** A first `up` that fails deletes its data, which is safe only if no client can
have submitted anything.

## A wrong guess

`kill -9 PID; nodelease local start NAME` must not see the dying daemon as running. The first version tested
the pending signals and `PF_EXITING` in `/proc/PID/stat`. A test of 50 kills failed on its first run, because
the kernel dequeues the thread's SIGKILL before it sets the flag. `ShdPnd` in `/proc/PID/status` keeps the
signal until the process is gone: 300 of 300 kills.

## Measurements

1,000 nodes of 7 slots, three replicas, real processes (3,008 in all), one run each. Other clusters shared the
machine, at a load average of 140 to 980 on 32 cores, so these are upper bounds.

| Cores | `up` | `ps` | `down` | Agent PSS, 2 samples |
| --- | --- | --- | --- | --- |
| 32 | 26 s | 1.4 s | 3.3 s | 5.2 MiB |
| 2, by `taskset` | 88 s | 1.8 s | 8.2 s | 5.2 MiB |
| 32, as uid 65534 | 49 s | 2.4 s | 8.6 s | 5.2 MiB |
