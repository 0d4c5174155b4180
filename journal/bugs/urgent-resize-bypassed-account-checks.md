# A resize with a deadline bypassed the checks of its account

An independent test of the operator's tools grew a pilot on a used budget by `pilot resize --max-nodes --deadline`, and charged an account as a former member.

The budget was checked only if the resize added urgent nodes, and no resize or extension checked the membership. A repeated urgent start
even checked its user's default account, and then charged the pilot's.

Each call that enlarges work now checks both, for the account that pays. A former member can still shrink, stop and replace lost nodes. It costs nothing.

Tests, in `tests/scheduler/test_accounts.py`: `test_urgent_resize_needs_the_budget_and_the_membership_of_the_pilots_account` and `test_former_member_can_shrink_work_but_not_enlarge_it`.
