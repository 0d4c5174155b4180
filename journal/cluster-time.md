# Cluster time across an outage of all replicas

## Problem

Stored deadlines are in cluster time. A follower carries it through a failover, but after an outage of every replica
the next leader, on another machine or boot, had only its wall clock for the downtime. A machine that boots with a wrong
clock is ordinary after a power cut. An error forward ended every pilot and loan that much early and killed their tasks.
An error backward let an open request start after its deadline. Both were documented as limits; both are faults.

## Options

| Option | Verdict |
| --- | --- |
| Count the downtime as 0 | Never ends anything early, but shifts all stored times by each outage, and starts requests late |
| Ask the store | etcd has no clock that survives its own restart |
| The heartbeat stores the clocks of a few agents | Those agents connect among 10,000, up to 17 s later |
| Derive the offset from a grant's `end_by_s` | Needs the ledger before the first heartbeat, and its drift allowance is up to 17 s a day |
| Start at the lower bound, and move forward when agents report | A jump inside a term invalidates each node's `PeerClock` and shortens what was granted meanwhile |
| **Each peer keeps the announced cluster time, and states it in its hello** | Chosen. Any one surviving agent, pilot or service host is a witness, before the election. It is about 10 lines in `LeaderLink`, which all three share |

None of the rejected options was built; they were ruled out by reading.

## Details that mattered

- A witness is only a lower bound: it may have been paused while the announcement was in its socket. That suffices against
  an early end. Against a late start, the wall clock must agree within 1.1 s, or open requests are refused. Granting is the
  last of the promises.
- Refusing every request whose first send precedes the term would be wrong: a request that is sent *during* the outage
  reads the new clock and has a right deadline. So the reading carries a `clock_id`. It is a query parameter, because an
  older replica refuses unknown fields in a body.
- The id is in the heartbeat, so that a leader that dies before it commits the refusals does not pass a wrong time on as
  verified.
- Witnesses are ranked by term, not filtered by `clock_id`. With a filter, a leader that died before its first announcement
  left no valid witness.
- At 200 ppm, a term of a month would make a witness 9 minutes low. The leader repeats the announcement every 10 minutes, to at
  most 10 peers a step.
- A replica without a witness defers its claim for up to `node_lease_s`. That would have added 30 s to `local up` after
  a reboot, because agents started only after the election. The wait now ends one backoff (2 s) after any agent has
  connected, and a stored local cluster starts one agent early. Opening the two format fixtures under another boot id took 5.8
  and 6.5 s.

## Evidence

The simulator now gives replicas wall-clock errors of 100 s and 1 h in a third of its seeds, and checks that no failover
moves cluster time forward. With witnesses disabled that check fails. Its first 240 seeds had one failure, of the
model: its forced election bypassed the deferral. A real cluster whose scheduler restarts with an error of 2 h either way
keeps its pilot and its task's first attempt, and refuses the open request.

## What remains

If no daemon outlives the outage, or none reaches the new leader for 30 s, nothing but the wall clock knows the downtime.
It then [counts as 0 for walltimes](bugs/late-agents-let-wall-clock-end-pilots.md), and moves only reservations and maintenance windows.

## A loan's end must not depend on cluster time being right

Simulator seed 9103213 lost 1.1 s of cluster time with correct wall clocks. The new leader had accurate witnesses of
term 136, and one of term 191 that had read its announcement 2.3 s late. Only the highest term counts, so the wall clock
was ruled out. A loan's Grant was then sent again, and its agent took the later end.

| Option | Verdict |
| --- | --- |
| A wall clock that is ahead by less than 15 s wins | It ends loans early when the clock is wrong by 1.1 to 15 s |
| Witnesses of older terms may confirm the wall clock | It cures this seed, but not one whose only witness lags |
| The agent raises a loan's end only for an extension | It needs the stated end on the wire, and new agents |
| **The ledger stores the `clock_id` of a loan's terms. Under another one, the Grant states an end that has passed** | Chosen. An agent never moves an end earlier, so it keeps its own. One that never got the Grant ends the loan at once |

Only the last was built. It costs the correction of the drift allowance, at most 17 s for each day of such a loan.

The two comparisons of the wall clock with the witnesses became one method. Its first version compared the wall clock with the
later of the witness and the stored heartbeat, so a clock that was behind by exactly the downtime confirmed itself. A review found that.

## A second failover just after a wall-clock step

The promise check refused feasible requests in two seeds. All schedulers restarted with a stepped wall clock, so the first leader
started a new `clock_id`. It accepted requests and failed within a second. Its successor had not read two heartbeats, and its
witnesses had connected before that term, so they could verify nothing ([exhaustive-search.md](exhaustive-search.md#what-it-found)).

That rule was wider than its reason. An old witness misleads only if the new clock moved *ahead* of it, and here the first leader had
taken its time from the same witnesses.

| Option | Verdict |
| --- | --- |
| Peers restate their witness after each announcement | It needs a new message, which agents of 0.3.1 do not send and replicas of 0.3.1 reject |
| The client reads the clock again and restates its deadline | The client knows it best, but plain HTTP clients and those of 0.3.1 would still be refused |
| The heartbeat stores the shift between the two clocks | The shift contains the first witness's lag, so the sum is no lower bound |
| **The heartbeat names the earliest term whose witnesses are valid** | Chosen. It changes only if an unverified election moves time by its wall clock or by an invalid witness. It serves a successor that started later, if the two wall clocks agree |
| **A read before a term's claim bounds the age of its first heartbeat** | Chosen too. It serves a follower that was watching, with any wall clock and no witness at all, as after a power cut of the whole site |

Only the last two were built. The search of cluster time now has elections that the other replica watches, and fails if a replica
that has followed the leader starts a new `clock_id`, whatever the wall clocks say. Before, any wrong wall clock excused that, which
is why it had not found this. Requests are still refused if the successor was not watching and either has no witness or a wall clock
that differs from its predecessor's.

## An unverified replica must not win

On separate machines, promise seed 1023859544 had three feasible requests refused although two replicas never went down. The third had
rebooted with a wall clock 50,000 s behind, during a store outage, so it had read no live heartbeat. Its wait for witnesses was over, and
it claimed the lead first. A replica that would start a new `clock_id` now waits 4 leader timeouts, so that any other wins. That delays the
first leader by up to 4 s if none can verify its time. Asking a peer for the time would avoid the wait, but needs a new message.
