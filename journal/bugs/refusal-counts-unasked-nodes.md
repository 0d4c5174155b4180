# A refusal's count included nodes that were not asked, and did not say so

**Found by** a review of the weakened promises.

**Cause.** The probes were skipped if the deadline was nearer than their timeout, or if over 5,000 nodes had old reports, even if the refusal counted only a few of those.

**Fix.** The timeout shrinks to the time that remains, and the limit applies only to the nodes that the request could take. Otherwise the reason calls the count an upper bound.
Asking more than 5,000 nodes for a request that gets none would delay the others. The list now reads each obtainable node instead of each with an old report.

**Test.** `tests/scheduler/test_refusal_counts.py`.
