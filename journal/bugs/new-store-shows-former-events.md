# A new store showed the archived events of the former one

**Found by** an independent test of the operator's tools, which ran `--new-cluster` over a used `archive_directory`.

**Cause.** Both stores wrote segments with the same sequence numbers, and `list_segments` preferred the higher term.

**Fix.** It [follows the chain of segments](second-restore-hides-archived-events.md), and prefers the later end time. A store id in the name was ruled out, because 0.4.0 would not list such files.

**Cost.** It relies on the wall clock having advanced between the stores. Former segments can still appear in place of deleted ones.

**Test.** `tests/reproductions/operations/new_store_shows_former_events.py`.
