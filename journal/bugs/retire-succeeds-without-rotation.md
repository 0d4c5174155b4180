# `site rotate retire` succeeded although no rotation had begun

**Found by.** An independent test.

**Symptom.** On a new site, `retire` exited with 0 and replaced no key, although a stage cannot be skipped.

**Cause.** It took each call outside a rotation for a repetition of the last stage.

**Fix.** It exits with 2 unless `authorities.json` records a rotation. After a completed one it still exits with 0, because
a stage can be repeated, and the state does not tell a repetition from a mistake.

**Cost.** Release 0.4.0 recorded no rotation, so a `retire` that it has run cannot be repeated with this release.

**Test.** `test_rotation_stages_cannot_be_skipped` in `tests/deployment/test_site.py`.
