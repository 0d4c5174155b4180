# A replaced pilot kept answering an `Allocation`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Its successor got no report, and killed the workers.
- **Cause:** Reports and status reads needed neither a lease nor a commit.
- **Fix:** Without its lease the pilot answers only after a commit. It applies a report first, so the retries keep the
  workers alive in an outage.
- **Cost:** Once an outage of the store has outlasted `pilot_lease_s`, the program gets no status, and so no
  `on_reclaim` for a loan that ends in it.
- **Tests:** `tests/reproductions/clients/replaced_pilot_answers_allocation.py`.
