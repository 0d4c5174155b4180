# A writer took its generation from one member

- **Found by** a reading of the code. With one changed byte in one member's database, a term had generation 16 instead of 17.
- **Cause.** `claim_guard` used the response of its transaction, which no second member confirms.
- **Fix.** It reads the generation from two members.
- **Cost.** One more read in each failover.
- **Test.** `test_term_has_the_generation_of_the_majority` in `tests/store/test_integrity.py`.
