# A negative send time breaks `urgent list`

**Found by.** An independent test of access and overload.

**Symptom.** After `sent_cluster_time_s = -1e18`, `urgent list` failed for every viewer.

**Cause.** The value was stored as the time of submission, which the command could not format.

**Fix.** A send time over 10 years ago is invalid input, and a stored one is shown as time 0.

**Tests.** `tests/reproductions/access/send_time_breaks_urgent_list.py`.
