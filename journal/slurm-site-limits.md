# The bridge on a site with job limits and unequal nodes

## A limit on submitted jobs

With `MaxSubmitJobsPerUser=4` the pool stayed at 0. The bridge submitted the whole shortage as one array, Slurm counts each
element and rejects the array as a whole, and the bridge repeated the same call at each poll. Only its log said so.

| Option | Why or why not |
| --- | --- |
| Read the limit with `sacctmgr` | Five limits on the QOS, the association and its parents apply, and the account's other jobs count |
| One holder job for many nodes | It would pass the limit, but Slurm takes a job's nodes back only together |
| Halve the array after such a rejection, and double it after a success (chosen) | It needs no knowledge of the limit, and follows a change of it |

A rejection for a limit proves that nothing was submitted, so the next call follows after a second and not after a poll. At
the limit, one job is tried at each poll. Each report now carries the reasons for a short pool, and `status` shows them.

## Features, GPUs and memory

Giving a holder's agent its node's labels was not enough: the scheduler counted only unconstrained demand, so no holder ever
went to a GPU node for a job that needed one. The bridge now reports the partition's nodes in groups of equal type. The
scheduler matches each demand against the groups with the planner's own `Constraints`, and answers with a shortage for each
set of groups. The bridge excludes all other nodes, and marks those holders with a comment, so a restart loses nothing.

The first version sent each demand's requirement, and the bridge matched it. That was a second copy of the matching, and it
could not express a pilot whose tasks fit any one of several sizes. `--constraint` and `--gres` were rejected for the same
reason.

The first run on a real Slurm submitted nothing. The call that reads the nodes had the lowest priority, and with
`poll_interval_s=1` a listing was always due. [slurm-bridge.md](slurm-bridge.md) records the same mistake for submissions.

## Holders that a pilot gets near their end

Simulator seed 5061 failed a task as too long for any holder, although holders of 100,000 s existed. The pilot learns a holder's lifetime
from its own grants, and had only been given holders with seconds left. Accepting that in the checker would have hidden a wrong result. A
kill now counts only if the attempt had at least half of `holder_time_limit_s`. If a site shortens holders in another way, such a
task is queued again without end, which loses nothing.

## Two address families

A listener on `HOST:0` got one socket for each address of the host, each with its own port, and advertised the first.
Pilots dial IPv4. The pilot's task API had the same fault. Both now reserve one port on all addresses. Binding only the IPv4
address would also have fixed the report, but a name with two IPv4 addresses can resolve in another order on the pilot's
machine. A name with only an IPv6 address could not be dialed at all, and now can.
