# An outage of the name service removes a user from its accounts

**Found by.** An independent test of the [fix for stale groups](stale-groups-selected-the-account.md).

**Symptom.** While the source of groups was unavailable, a member of `@imaging` had no account. Its job was accepted although the budget
was used, and nobody was charged.

**Cause.** Only a lookup that hangs counts as an outage. `getgrouplist` reports no errors, and `pwd` and `grp` raise `KeyError` for a
failed lookup as for a missing entry, so `read_account` replaces the known groups by none.

**Open.** No fix was built. Keeping each known group whose name no longer resolves would also keep a deleted group without a limit, and
with it an OIDC user's role. The return codes of `getgrnam_r` may distinguish the two, depending on the NSS module. With
`requires_account`, such a job is refused instead.

**Test.** `tests/reproductions/access/name_service_outage_drops_groups.py`.
