# `status` omits a follower's expiring certificate

**Found by.** An independent test of the operator's tools.

**Symptom.** No warning named a follower's certificate with 10 days left.

**Cause.** Only the leader answers, and it knew only its own certificates.

**Fix.** Each replica reads the others' certificates from a TLS handshake, every 5 s. Other machines' certificates last
ten years, and `doctor` checks those on each machine.

**Tests.** `tests/reproductions/operations/status_omits_expiring_certificate.py`.
