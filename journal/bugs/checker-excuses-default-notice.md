# The checker excused a notice period that the pilot did not have

**Found by** a separate review of the changed tests.

**Cause.** When loans got a notice, the checker excused the default of 2 s before every return, also with `notice_s=0`. The two tests of a loan's return moved to `notice_s=0`, and no longer covered the default.

**Fix.** The loan observer records each borrower's notice, and the checker uses it. Both tests run with and without a notice.

**Cost.** Eight more test cases of about 30 s, which mostly wait.

**Test.** `test_only_the_borrowers_own_notice_explains_a_repeat` in `tests/verify/test_checker.py`.
