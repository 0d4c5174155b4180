# The watchdog stopped a store whose disks were all slow

- **Found by** an independent test of [the watchdog](../store-watchdog.md), which delayed every sync of three members by 0.3 s.
- **Symptom.** Without watchdogs, each request was granted within 8 s. With them, a pause followed in two of three runs. The Raft term then
  rose from 2 to 75 in 40 s, and every request was `unavailable`.
- **Cause.** An election needs two syncs within its timeout, so the present leader was the only possible one. It survives because etcd's
  loop counts no ticks while it syncs.
- **Fix.** The watchdog reads its member's sync metrics around the second probe, and spares a leader whose mean exceeds half an election
  timeout. The scheduler's comparison of the disks still replaces the only slow one. Seven of seven runs then had no pause.
- **Cost.** A leader with both a slow disk and a broken link stays. Each watchdog imports aiohttp.
- **Wrong guess.** The first fix spared a leader whose metrics did not arrive. A filter that drops large packets by address drops those too.
- **Test.** `tests/store/test_watchdog.py`.
