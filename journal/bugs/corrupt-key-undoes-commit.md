# A corrupt key undid a commit

- **Found by** an independent test of the operator's tools.
- **Symptom.** With one bit of a key changed on all members, the next leader lacked an acknowledged drain, and logged nothing.
- **Cause.** A read looked up the checksums of the keys that it had found, and ignored a checksum without a key.
- **Fix.** Such a checksum is a corruption unless release 0.5.0 may have deleted the key. [store-checksums.md](../store-checksums.md#keys)
  has the options and the cost.
- **Tests.** `tests/store/test_integrity.py`.
