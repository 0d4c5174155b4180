# A repeated Parsl app truncated the rows of other apps

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** After a reclaim, a shared `stdout` lacked the rows of another executor's apps.
- **Cause:** The attempted fix of `parsl-stdout-repeats-rows-after-reclaim.md` could not know every writer.
- **Fix:** The truncation is undone.
- **Cost:** That bug is open again.
- **Tests:** `tests/reproductions/clients/parsl_repeat_truncates_other_apps_rows.py`.
