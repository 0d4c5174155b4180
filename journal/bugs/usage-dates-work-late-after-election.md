# `usage` dated a pilot's work over 5 minutes late after an election

**Found by.** An independent test of the operator's tools.

**Symptom.** The scheduler restarted 200 s after 40 slot-seconds of work. `usage --until` 320 s after that work showed none (DASH-5).

**Cause.** Each term recorded the pilots' totals first after 300 s, so a series of shorter terms recorded none.

**Fix.** A term that starts with pilots records them after 10 s, when they have renewed, and then every 300 s.

**Cost.** One more event for each busy pilot and election. An outage at the time of a record still delays it by its duration and 10 s.

**Test.** `test_new_term_does_not_postpone_the_record_of_work` in `tests/scheduler/test_usage.py`.
