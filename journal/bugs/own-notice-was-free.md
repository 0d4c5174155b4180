# A pilot computed for free during its own notice

An independent test of the operator's tools started a pilot with a notice of 60 s and stopped it at once. Its tasks completed, and the account paid 2 of 40 node-seconds.

The meter stopped at the fence, although the user chooses how long the nodes stay occupied after it. A notice above the default is now charged after a stop, a resize or a release, until each node is empty.

Keeping the meter open would conflict with the pilot's next start, so the notice is a charge of its own. It is stored in the pilot's record, and reaches the budget and the export when it ends.
A failover after a forced deletion of the pilot drops it.

Test: `test_own_notice_is_charged_while_it_occupies_the_nodes` in `tests/scheduler/test_accounts.py`.
