# An upgrade in place broke a running pilot's publications

- **Found by** an independent test of the operator's tools. After `pip install`, a pilot of 0.3.1 reported successes without results.
- **Cause:** it started the new publisher, which required a fourth field.
- **Fix and cost:** the field has a default, at no cost.
- **Tests:** `operations/upgrade_in_place_breaks_publication.py`, `tests/pilot/test_staged_tasks.py`.
