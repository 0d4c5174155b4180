# Repeating `issue` and `retire` revokes no machine

**Found by.** A reading of the code.

**Symptom.** After `trust` and `issue`, a bundle was deleted. `issue` and `retire` succeeded, although its key stays
valid.

**Cause.** The new authorities had already signed it, and only a further rotation replaces them.

**Fix.** `authorities.json` lists the bundles that the latest rotation has signed. If one is deleted, a repeated `issue`
fails, and `retire` completes the rotation and then fails with the bundle's name and the remedy.

**Cost.** A new field. It is empty for a rotation whose `issue` ran under 0.4.0.

**Tests.** `test_unfinished_rotation_does_not_claim_to_revoke_a_deleted_bundle` in `tests/deployment/test_site.py`.
