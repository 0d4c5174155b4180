# With the default signal and notice, the end of a loan gave no notice

- **Found by** a comparison of the manual with the promises of earlier releases.
- **Cause.** The notice shortens every loan, so it was given only to a pilot that had asked for more than the default.
- **Fix.** Every pilot gets it. `--notice 0` restores the longer use of a loan.
- **Cost.** Tasks must end 2 s earlier on a loan. One run of `benchmarks/loans.py` with 20 idle nodes then turned 93.7% of the idle time into finished work; the target is 90%.
- **Tests.** `tests/loans/test_loan_notice.py` and `tests/scheduler/test_offers.py`. The tests of the return's SIGKILL now use `notice_s=0`, so that no signal ends their tasks first. The gate counts the notice as a part of the return.
