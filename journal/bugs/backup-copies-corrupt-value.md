# A corrupt backup replaced the good one

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a value corrupt on all members, the backup and its restore exited with 0, and no scheduler could then lead.
- **Cause.** A backup compared only the members' hashes.
- **Fix.** The downloaded file is read and checked against its checksums before it replaces another, which costs one pass over it. A restore
  reports a corruption, but completes, because the rest may be all that the site has.
- **Rejected.** Checking the running member proves nothing about the file, because the key may be deleted in between. Opening the file with
  etcd needs that program and a member's address on the machine of the backup.
- **Tests.** `tests/store/test_integrity.py`.
