# A member that restarted during another one's copy waited for ever

- **Found by** an independent test of the operator's tools.
- **Cause.** The learner waited for its promotion without a limit, and went on naming its lost leader. The restarted voter's gate needs a less recent peer in its own gate.
- **Fix.** The learner returns to its gate when a voter waits and no peer has a leader. The file `member/learner` makes an unfinished copy count as empty, also after a power loss, when its log could otherwise rank as the most recent.
- **Tests.** `tests/reproductions/operations/restart_during_copy_blocks_store.py`, `tests/store/test_start_gate.py`.
