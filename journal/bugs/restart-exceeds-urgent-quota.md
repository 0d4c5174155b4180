# Restart exceeds urgent quota

- **Found by:** an independent test of 0.4.0.
- **How it showed:** A restarted urgent request takes its user above the token's quota.
- **Cause:** A request counted only the nodes that it still had.
- **Fix:** One that can still restart counts with its full size.
- **Cost:** Its returned nodes do not free quota.
- **Tests:** `tests/reproductions/access/restart_exceeds_urgent_quota.py`.
