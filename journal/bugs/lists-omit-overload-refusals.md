# `urgent list` and `events` omit refusals for overload (open)

- **Found by** a review of the weakened promises.
- **Cause.** Those refusals are stored outside the ledger, so that they cost an overloaded leader little. Only a lookup by id reads them. No fix was tried.
- **Test.** `test_list_of_requests_has_a_refusal_for_overload` in `tests/cluster/test_overload_refusals.py`, which is expected to fail.
