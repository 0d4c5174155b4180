# Accounts, charges and fair share

## The problem

A centre could not give a project a budget or price urgency, and one user's six jobs preceded another's first. Beside Slurm, only the bridge's
account is billed. A budget must be checked on the path of every urgent request, also in a new leader's first milliseconds.

## Where a charge is counted

| Design | Verdict |
| --- | --- |
| Replay the event log, as `usage` does | Exact, but a new leader loads its checkpoint asynchronously, and a live copy would fold each node of each event a second time |
| Write every victim's record with each request | Exact, but up to 300 more records in the commit that the request waits for |
| A meter in the owner's record (chosen) | One update for each owner and step, whatever its nodes |

A meter states the time until which it has counted, so any stored version is a valid point from which to continue. A pilot's is saved 10 s
after a change, and until then the step's last event has the new count, which a new leader replays. Two earlier rules had no such record. The smaller of the
stored and the present count overcharged a pilot that had lost and regained nodes, and the fewest nodes that it can have had omitted up to 10 s. Replaying the
events' node lists fails, because one `revoked` event has the nodes of all victims and names no owner.
The oracle compares each charge with the events: equal without a failover or a fault, and never larger.

The charge is a field of the allocation's last event, so it adds no event. The export and `usage --by account` read that.

**The credit** is for one grant of one node. A fence that the user has not caused notes how long that grant was charged, and at which factor. The pilot's loss on that
node is credited by the node's slots, up to that time. A restore, a resize, a release and the walltime note nothing. All credits go to the pilot's meter, because
an urgent request can end with its last node, before the loss is reported.

These notes are not stored, because that would put every victim's record into the commit that a request waits for. The meter stores only their sum, and a new leader adds the
nodes that the events show as lost. It credits the pilot's durable total of killed slot-seconds up to that sum, at the mean node size and without the urgent factor. The user's own fence
resets the sum. The first design used that total alone, and [was wrong in five cases](bugs/credits-ignored-their-node-and-cause.md).

**A budget is exhausted when it is used,** and not when it is committed. Reserving nodes times walltime would refuse a beamline for a generous
walltime, and a pilot for its default of 12 hours. Queued entries are held, or a thousand jobs submitted in time would pass any budget.

## The order of the queue

| Design | Verdict |
| --- | --- |
| Sort by usage for each share | All jobs of the account with the least usage go first, and two new users do not alternate |
| Start-time fair queuing: a fixed tag at the submission | No sort and no stored state, but it counts requested and not used time, and forgets what was used without contention |
| Usage, plus what is running and queued before the entry (chosen) | Entries alternate in the ratio of the shares, and real usage corrects the order |

A new entry gets its rank in constant time. All ranks are computed again at most once in 1 ms for each entry, which is every 10 s with 10,000.
An entry with a planned start keeps its position, so fair share causes no `replanned` event and no loan outlasts a planned start. The price is
that a user's first job waits for one job of another user.

The decayed usage is one record, which 0.5.0 cannot decode. It is written only once all replicas are upgraded, because every site has fair share.

## What it costs

`leader_shift.py` with 100,000 model nodes, 10,000 waiting jobs of one user and 100 requests a second, both versions at once on a loaded host: 7.6, 7.5 and
6.3 ms of CPU time a request before, and 7.2, 7.7 and 5.9 ms with meters and fair share. The difference is below the noise.

## What a comparison with the processes' own records found

| Case | Before | Rule |
| --- | --- | --- |
| A pilot shrinks itself, and its tasks preempt each other | 9.5 of 33 node-seconds charged, so tasks that save their own results were free | The pilot reports a second total for preemptions. A surrendered node has no credit |
| A window empties 2 of 3 nodes during an outage | 1,500 node-seconds instead of 696 | A new leader stops each grant's charge at that grant's end |
| An outage of 500 s in which one of 2 nodes dies | 1,204 instead of 704 | Above 10 s, the meters skip the period, and each node that reports its grant adds it back. A command that has ended in the outage gets it free, because no report has the time of a success |
| A restore 1,000 s after the backup | 2,200 instead of 200 | The meters skip that period |

A lost attempt lasts until its pilot declares it lost, so its loss can include an outage that is free. The grant's charge limits that credit, but work that the node
has completed earlier under the same grant can become free with it. Subtracting the outage would charge killed work after a power cut, whose downtime the pilot already omits.

`--preempt` could have counted as a reclaim, but its user decides when it happens.
