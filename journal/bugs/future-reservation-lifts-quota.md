# Future reservation lifts quota

- **Found by:** an independent test of 0.4.0.
- **How it showed:** A request with a long deadline gets the quota of reservations that have not begun, and of all of them
- **Cause:** All reservations up to the deadline were added up.
- **Fix:** Only those that cover the earliest start count.
- **Cost:** A request that needs a later reservation's quota needs `--start-after`.
- **Tests:** `tests/reproductions/scheduler/future_reservation_lifts_quota.py`.
