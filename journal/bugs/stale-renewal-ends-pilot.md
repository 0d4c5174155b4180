# A delayed renewal could end a pilot whose tasks were still running

**Found by** a reading of the code, and reproduced on the scheduler's state machine only: a renewal from before a pilot's restart arrived after its next stop.

**Cause.** `is_settled` did not say which stop it confirms.

**Fix.** `Renew` has the version of the `Allocation` on which it is based, and only one from the latest stop on ends the pilot. A process of 0.4.0 sends no version, and is trusted as before.

**Cost.** After a failover, a stopping pilot ends up to one renewal later.

**Tests.** `test_renewal_from_before_a_restart_does_not_end_the_pilot` in `tests/scheduler/test_pilot_lifetime.py`.
