# A repeated Parsl app truncated the rows of other apps

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** After a reclaim, a shared `stdout` lacked the rows of another executor's apps.
- **Cause:** The attempted fix of `parsl-stdout-repeats-rows-after-reclaim.md` could not know every writer.
- **Fix:** The truncation is undone.
- **Cost:** None. That bug has another fix now.
- **Tests:** `tests/peers/test_parsl.py`.
