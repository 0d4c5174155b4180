# A success of 0.4.0 stayed unpublished if the upgraded pilot started without the mount

- **Found by** a review of [the change of the publication order](success-precedes-publication.md).
- **Symptom.** `DIR/ID` was absent until `task publish`.
- **Cause.** A staging directory below a missing mount read as one without attempts, and the pilot then deleted its list of those directories.
- **Fix.** The pilot keeps the list, and looks for an absent directory again every 2 s.
- **Cost.** That lookup continues for a directory that the user has deleted. For the same reason, an absent directory delays no dependent, so one can start before the mount and the publication.
- **Test.** `test_unpublished_success_of_version_3_is_published_once_the_mount_is_present` in `tests/pilot/test_publisher.py`.
