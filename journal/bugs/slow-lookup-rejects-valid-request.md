# One node without the program rejected a valid request

**Found by** an independent test that checked clients' requests against the promises. It was a regression of the check on the nodes.

**Symptom.** One busy node lacked the program, and the idle nodes that had it answered after 0.8 s. A request with a deadline of 30 s got `InvalidInputError`.

**Cause.** `require_program` rejected on any error at its timeout of 0.25 s, although other nodes had not answered.

**Fix.** It rejects only if every queried node lacks the program. After the first error it waits up to 2 s, or 5% of the deadline.

**Cost.** While a queried node is silent, a request with a missing program waits that long, is admitted, and can kill tasks.

**Test.** `tests/reproductions/scheduler/slow_lookup_rejects_valid_request.py`. `tests/scheduler/test_program_check.py` has the cost as an expected failure.
