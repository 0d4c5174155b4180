# Large arguments stall the list of jobs

**Found by.** An independent test of access and overload.

**Symptom.** 78 queued jobs made `GET /v1/jobs` 468 MB, and an urgent request was `unavailable`.

**Cause.** Lists and the overview had the whole `argv` of each open run.

**Fix.** They cut it at 4,096 characters, as for an ended run; the script's list has 1.9 MB. The lookup of one run has
all of it.

**Tests.** `tests/reproductions/access/large_arguments_stall_job_list.py`.
