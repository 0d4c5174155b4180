# A large submission counted twice for a second

- **Found by** an independent test of [the reservations of space](several-pilots-overshoot-quota.md).
- **Symptom.** Just after one pilot had stored 28% of the quota, another's submission was refused because "the store is above 50%". It was at 30%.
- **Cause.** A reservation lasts for a second after its commit, when the reading often shows its bytes already.
- **Fix.** If the earlier reservations put the prediction above 50%, the pilot waits up to 3 s for their end. That also covers one
  whose submission is then refused.
- **Cost.** Such a submission is answered up to 3 s later.
- **Test.** `test_written_submission_counts_once` in `tests/store/test_reservations.py`.
