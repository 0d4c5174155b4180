# Simultaneous submissions of several pilots overshot the quota

- **Found by** an independent test of the operator's tools.
- **Symptom.** Three pilots that each accepted 21% of a small quota at once blocked all users' submissions. More of them could reach etcd's
  own limit, at which nothing leads.
- **Cause.** A pilot counted only its own writes that the reading of the usage did not show yet.
- **Fix.** If those exceed 0.1% of the quota, it writes the submission's size to `store/reservations/`, and adds the other pilots' earlier
  reservations. It deletes the key at a refusal, or a second after the commit. The next incarnation, or the pilot's deletion, removes what a
  crash leaves. Such a submission waits for one more commit and two reads, and a pilot's start for one more commit. Older pilots reserve
  nothing.
- **Rejected.** An etcd lease on the key: it could expire during a restore, and give the members different revisions. Counting later
  reservations too: simultaneous submissions would all be refused.
- **Tests.** `tests/store/test_reservations.py`, which replaces an expected failure whose pilots shared no store.
