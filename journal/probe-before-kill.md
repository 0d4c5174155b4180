# Asking a node before it is reclaimed

## Problem

Release 0.5.0 fenced its victims first, and learned afterwards that one was of no use.

- One node with an absent or hung mount failed 8 of 8 requests. It was free or had the youngest work, so each plan chose it. The
  program check asked any 8 nodes, and returned at the first good answer.
- With 4 of 75 victims stopped, a request took 650 ms instead of 130 ms, and with 4 cut off 210 ms. Their tasks died as soon as
  they were reachable again.
- Slow agents were quarantined like dead ones. A run with 4,000 real agents emptied 5 nodes for nobody, and on a starved host three
  of ten requests for 99% of the nodes were refused after their kills.

## Options

| Option | Verdict |
| --- | --- |
| Cache a successful check for 60 s | Gained 13 ms of 155 in a prototype, and learns nothing about the chosen nodes |
| A dry-run plan for 10% more nodes in the HTTP route, and the first N answers win | The prototype cut stopped victims from 650 to 144 ms, and cost 2 to 22 ms without a fault. But each request is planned twice, all requests of a burst ask the same nodes, a race decides the victims, and a new leader does not ask again |
| Exclude silent nodes through the demand's constraints | Not built. Admission would refuse a request for the whole machine after one late answer |
| Quarantine silent nodes early | Not built. It is the fault to be removed, and it outdates every plan |
| **The real plan names candidates, and its handoff asks them** | Chosen |

## Design

The plan is made once. Its victims stay `Owned`, are not stored, and their pilots know nothing. The probes leave before the commit
that stores the request. When all have answered and nothing has changed, the same plan is applied. No node is reclaimed until the
confirmed ones suffice for the request's minimum, which replaced the limit of N + 8 unanswered fences.

**No spares are asked in advance.** A node that is 10 ms behind the others' latest answer becomes the plan's last choice, and the
next cheapest is asked. That costs one more round trip in a fault, and nothing without one. The timeout is 0.25 s for an idle node,
because a victim would replace it, and if many are silent. It is never below twice the median of the latest 15 round trips, and
a leader whose timer was late first reads for as long again.

**After its first answer a node is replaced only on TCP's evidence, or for the deadline.** A substitute is left a quarter of the
window, or 5 s and two hook timeouts if that is more, and at most half. Before, it always got half, since it "may need as long
again". But if the cause is common, half is too little as well, and otherwise an ordinary handoff suffices. The price: a node that
never empties delays a request with a 60 s deadline by 44 s instead of 29 s.

**The lookup** runs in a thread of one persistent child of the agent, with the user's file permissions. A fork for each query cost a storm
0.7 ms a node although only 8 nodes were asked.

**It only reads files.** The loader's `--list` [ran users' code](bugs/program-check-runs-user-code.md), so the lookup copies the loader's search, and
reports nothing where that is uncertain. It agreed with `--list` on all 1,180 dynamic programs of a Debian 12 machine. Times on one core of a busy machine:

| Reader | A program with only libc | `gdb`, with 57 libraries | Verdict |
| --- | --- | --- | --- |
| `ld.so --list` | 1.0 ms | 5 to 13 ms | It runs audit libraries. Excluding `DT_AUDIT` first leaves a race with a change of the file |
| pyelftools 0.33, the parsing alone | 5 ms | 75 to 98 ms | It doubles a first request's latency for such a program. Its import takes 16 ms and 3 MB in each agent, and the caller sets no limit on what it reads of a user's file |
| **`elf_files.py`, with the search** | 0.4 ms | 6 ms | Chosen. It reads six kinds of record, with limits. With its cache, 0.2 and 3 ms |

**A failed check excludes the node for that request alone.** The first design quarantined it, and [one user's command then took nodes from others](bugs/failed-program-check-is-not-a-constraint.md).
The ids of a node's failed checks are a part of its kind, and a request's constraints get its check's id at the first failure. A request without
failures therefore plans with the same cached partition as before. The kinds change only after the verdict, because a misspelled program would change each twice.

**A survey follows the first failure.** It asks 8 nodes for each failure so far and at most 5,000 at once, the idle ones first, until as many have passed as
the request names. Asking all nodes at once would make one bad mount cost every request a message to each node.

**`granted` waits for every rank,** except those whose nodes are quarantined after the commit. Late starts move the end time once,
after the last start, where each used to send a Grant to every node.

## Gain

`lost_victims.py` with 75 of 250 real nodes on one VM of 32 cores, alternating between `b3ed5f83` and `486af0a9`. Four victims fail just
before each request. The cells are the medians of 6 requests in each of three runs, in ms. Every gate passed.

| Fault | Before | Now | Ratio to no fault, now | Substitutes in a run |
| --- | --- | --- | --- | --- |
| None | 89, 105, 97 | 99, 86, 99 | | 0, as before |
| Agents killed | 89, 82, 82 | 90, 97, 94 | 0.91, 1.13, 0.95 | 0, as before |
| Cut off | 194, 176, 174; max 299 | 110, 115, 107; max 201 | 1.11, 1.34, 1.08 | 0 instead of 28 or 29 |
| Agents stopped | 593, 597, 597; max 610 | 103, 107, 111; max 130 | 1.04, 1.24, 1.12 | 0 instead of 29 or 30 |

The first row shows no cost. The second, whose nodes the plan avoids in both versions, suggests up to 12 ms. The parts of the
change were not measured separately.

## An independent check

A separate review looked for kills without a beneficiary, also with 900 random requests beside unable, hung and silent nodes.

- A request moved the SIGKILL of an already fenced node forward in its first step, even if its command was then rejected with "no task was
  killed". That also undid the argument for [dropping the quorum read](quorum-check.md). The change now waits for the answers, like a fence.
- A new leader took every stored node of a handoff with victims for able, but idle nodes are stored before they answer. So it granted a node whose lookup
  hung. It now asks each again, which costs one round trip after a failover.
- An advance notice asked its idle nodes only 10 s before its start. With a longer notice period, 5 of the 900 signalled tasks and were refused. It now asks them before any signal.

One window remains, as it did with the quorum read: if the store fails between the request's commit and the fence's, the fence can commit after the deadline.

## Wrong guesses

- Queue entries were to ask first too. But a backfilled job's slack can equal its victims' notice period, so 20 ms lost it the
  start. They ask first only after a failure.
- The first version asked a node again whenever the plan returned to it. With all agents 2 s behind, no answer was ever in time.
  A late answer now confirms the node.
- Quarantining a silent node for which there is no other seemed harmless, since nothing is killed. With slow agents, the request
  then lost its nodes faster than it confirmed them.
- Earliest deadline first let a waiting request displace an admitted advance notice after a failover, whose admission is not
  stored. Inherited requests go by age.
- A request's nodes miss their former pilot if that has borrowed up to its `max_nodes` meanwhile. Limiting its loans returns them,
  but idles nodes beside a backlog, which the planner's oracle rejects. That issue is open.

The commit that stores a request now precedes the one with its fences, so a handoff has three commits instead of two. The first overlaps the
probes, but costs its full time on a slow disk.
