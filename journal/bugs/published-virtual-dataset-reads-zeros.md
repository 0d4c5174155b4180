# A result that named its own directory read as zeros

- **Found by:** An independent test of plain use.
- **Symptom:** An HDF5 virtual dataset named its parts below `$NODELEASE_RESULT_DIRECTORY`. After the publication it read as
  zeros, without an error.
- **Cause:** The rename to `DIR/ID` ended that path.
- **Fix:** The publisher leaves a relative symbolic link there, and syncs it before the success counts.
- **Rejected:** Leaving the directory in place, with `DIR/ID` as the link. Then `cp -r`, `tar`, `rsync -a`, `find` and `mv` of a
  result silently handle only the link, and the deletion of `.attempts-PILOT`, which was harmless, deletes every result.
- **Cost:** One link for each result stays in `DIR/.attempts-PILOT`, where a copy that follows links finds the result twice. Each
  batch has a second sync of a directory. A file system without symbolic links gets none. An agent of 0.5.0 cannot reuse the name
  of a link whose result was deleted, so that attempt does not start.
- **Tests:** `test_path_of_the_attempt_stays_valid` and the two after it in `tests/pilot/test_write_once_results.py`.

## A regression of that fix

An independent test of the fix deleted all results, and started a new pilot of the same name. Its task 2 failed, because the link `2.1` of a
former resubmission pointed to the new result 1. A link that is older than its target's receipt now yields to the attempt. The test is
`test_link_of_a_resubmitted_task_yields_only_if_its_result_was_replaced`.
