# The commit before the intent

## Problem

An urgent request made three serial commits. The first was empty, and only showed that the store had a quorum: an intent that is sent
into an outage can commit after its deadline, and the next leader then kills tasks for nobody.

**The check no longer exists.** No task is fenced in the step that stores a request, because its nodes are asked first. So that
commit shows the quorum, and the read only delayed a burst. The options below applied while the first step could kill.

## Options

| Option | Verdict |
| --- | --- |
| Trust the latest heartbeat | Free, but a request in the first 0.1 s of an outage kills tasks, which `test_outage_kills_nothing_and_requests_are_answered` forbids |
| Plan while the empty commit is in flight | If that commit takes seconds, the plan is stale when its intent commits |
| Undo a fence that was never sent | A new leader cannot know that its predecessor did not send it |
| **A linearizable read, which `GET /v1/clock` starts** | Chosen. It needs a quorum but no disk, blocks no step, and overlaps the client's turnaround and the program check |

Only the last was built. The request waits for a read that began after its first send and at most 50 ms ago, so the guarantee is the
same. A read does not notice stalled disks. But then a heartbeat is in flight within 0.1 s, and no plan is made until it returns.

## Gain

`storm.py` with 3 of 10 nodes, real processes on one VM of 4 cores, alternating between `a0c3e3b` and its parent. Each figure is the median
of 150 requests.

| | Empty commit | Read |
| --- | --- | --- |
| First send to plan | 13.9, 19.6, 15.6 ms | 10.8, 9.9, 12.0 ms |
| Start latency | 58, 86, 64 ms | 62, 57, 65 ms |

The first step gains about 4 ms. The start latency varies more than that between runs, so its gain is not shown. An fsync took under
a millisecond there, and a slower disk would gain more.
