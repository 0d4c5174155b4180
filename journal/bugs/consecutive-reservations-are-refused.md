# Consecutive reservations were refused as overlapping

- **Found by** an independent test of the core: 7 of 21 back-to-back shifts were refused.
- **Cause.** Each start was converted to cluster time with its own reading of the Unix offset, so adjacent periods overlapped by
  microseconds. A start copied from another reservation's `end_time`, which is rounded, could overlap too.
- **Fix.** A new reservation uses the offset of the nearest existing one, unless a clock has stepped by a second or more. A start
  within 10 ms of another's end is that end.
- **Cost.** A period can differ from the requested one by less than a second. After a larger step of a clock, the older
  reservations are listed at shifted times, and a new one must fit those.
- **Tests.** `tests/reproductions/scheduler/consecutive_reservations_are_refused.py`, `tests/scheduler/test_reservations.py`.
