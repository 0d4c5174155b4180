# `--after 1-1,500` is read as a list

**Found by.** An independent test of the fixes to tasks.

**Symptom.** The task waited only for the tasks 1 and 500, and ran although task 2 had failed.

**Cause.** The text was split at its commas before the check for thousands separators saw it.

**Fix.** A text of ids with a range is checked as a whole. Without a range it stays a list, because a script's `--after
$A,$B` would otherwise fail for the ids 99 and 100.

**Why `--after 1,500` stays a list.** The option is documented as a list with commas, and release 0.4.0 reads it so. Unlike
the size of an array, an id is copied from the program's output, which has no thousands separator. A refusal would break
such a script only for some ids, in the middle of a workflow. `1,000` is no list of ids, because `000` is a key.

**Cost.** `--after 1-99,100` needs a space after the comma, or a second `--after`.

**Tests.** `tests/reproductions/usage/grouped_range_in_after_is_misread.py`.
