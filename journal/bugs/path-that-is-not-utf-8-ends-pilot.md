# A PATH that is not UTF-8 ends the pilot's process

**Found by.** An independent test of the rule that an unexpected exception ends the process.

**Symptom.** With a Latin-1 directory name in the submitter's `PATH`, each try of a submission ended the pilot's process: 29 times in 30 s.
The submission was `unavailable`. Running tasks survived.

**Cause.** The digest for keys of release 0.3.1 has `PATH` as a MessagePack string, which cannot hold other bytes.

**Fix.** That digest omits such a `PATH`, which no client of that release could send. The tasks inherit it unchanged.

**Test.** `test_path_that_is_not_utf_8_is_inherited` in `tests/pilot/test_inheritance.py`.
