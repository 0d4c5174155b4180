# After a space alarm, a lagging member was defragmented

- **Found by** a reading of etcd's changelog: before 3.4.38 and 3.5.23, a concurrent snapshot corrupts it. The corruption itself was not reproduced.
- **Cause.** Only the ordinary defragmentation checked the lag.
- **Fix.** Both share the check, which runs before each member's turn. A member that is down or has no leader is skipped.
- **Cost.** The alarm stays until the lagging member has caught up.
- **Test.** `test_space_alarm_defragments_no_member_while_one_lags` in `tests/store/test_store_client.py`.
