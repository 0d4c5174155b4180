# A second restore with an unmounted output directory reused a generation

- **Found by** a reading of the code.
- **Cause.** An empty mount point read as "no restore so far".
- **Fix.** Without `--generation`, a restore of a store that has had a leader requires the schedulers' markers, or the contents of a release without markers.
- **Test.** `test_restore_refuses_an_unmounted_output_directory` in `tests/store/test_backup.py`.
