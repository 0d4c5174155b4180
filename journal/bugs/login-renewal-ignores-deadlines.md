# A login's renewal came too late, or delayed a request

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A request with a deadline of 3 s was answered after 10 s with a paused munged, and after 30 s with an expired token
  and a paused scheduler. A wait that began in a login's last 30 s failed.
- **Cause:** The renewal had its own timeout, libmunge has none, and no renewal was due in a session's first 30 s.
- **Fix:** The renewal has the call's deadline, or a quarter of it while the token is valid, and libmunge runs on a thread. It is
  due after half of the remaining time, and a call whose token expires meanwhile renews it and is sent again.
- **Cost:** A paused munged keeps one thread for each renewal until libmunge gives up.
- **Tests:** `test_login_near_its_expiry_is_renewed_without_waiting_for_a_blocked_munged`.
