# A paused publisher let a success through

- **Found by** an independent test with faults. After 5 s the result stream had the success, without `DIR/ID`.
- **Cause:** the commit completed at the publisher's timeout.
- **Fix and cost:** see [success-precedes-publication.md](success-precedes-publication.md).
- **Tests:** `faults/success_shown_before_publication.py`.
