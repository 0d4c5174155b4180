# A store member did not start at a new address

An independent test of the operator's tools changed the addresses of one member and restarted it, as the manual says. It exited with "the configuration omits members of the running store".

The gate knew its own entry only by the peer URL. It now also accepts the entry that has its name and the id in its data directory, if nothing runs at that entry's
former address, and updates the URL in etcd. That needs a quorum of the others, so members move one at a time.

Test: `test_member_keeps_its_data_on_another_address` in `tests/store/test_start_gate.py`.
