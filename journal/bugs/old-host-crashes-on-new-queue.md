# An old service host cannot run a pilot that an upgraded one has run

**Found by.** A tester of the store's fixes, who restarted a service host with each of the two previous releases.

**Symptom.** The pilot crashes in a loop on the old host.

**Cause.** With `bc6dc483` it is the fifth field of `Shape`, which every stored lane has. The cause with 0.5.0 was not traced, and other stored types
have new fields too.

**Fix.** Open. A pilot should not move to a host that is older than its queue, or it should store the old form until all hosts are upgraded.

**Test.** `tests/formats/test_mixed_hosts.py`, an expected failure that covers only `Shape`.
