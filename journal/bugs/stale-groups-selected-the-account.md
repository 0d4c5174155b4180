# A call after an idle period had arbitrarily old groups

An independent test of the operator's tools charged an account as a former member of its group, and escaped its budget as a new one.

`AccountCache` started a lookup and returned the previous result, whatever its age. A result now applies for a minute, and is refreshed in the background after half of that.

The first call after an idle minute waits for the lookup, at most 0.25 s. If the name service is slower, a call whose account depends on groups is `unavailable` until it answers.
After 3 s without an answer the last known groups apply, because otherwise an outage of the name service would stop urgent requests.

Test: `test_groups_from_before_an_idle_period_apply_only_if_the_name_service_is_down` in `tests/administration/test_oidc.py`.
