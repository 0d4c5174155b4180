# `/scratch/me/tmp/NAME` exposes the machine's `/tmp/NAME`

**Found by.** A reading of the code.

**Symptom.** A command that named the first path saw the second.

**Cause.** The search matched `/tmp/` anywhere in a word.

**Fix.** It matches only at the start of a word, after a short option or in a URL.

**Tests.** In `tests/agent/test_private_directories.py`: `test_suffix_of_another_path_names_no_entry`,
`test_pickled_path_of_any_length_names_its_entry`.
