# Tests that other tests starve

**Found by.** A reading of the project's checks.

**Symptom.** The test that a world ends within 2 s took the best of three samples. The tests of the kernel's timer, of
an untrusted certificate and of a loan's extension failed under load.

**Cause.** The clusters of parallel tests starve a test's own processes; [test-time.md](../test-time.md) has the
measurements.

**Fix.** These four have the mark `exclusive`, and run alone. Their limits are unchanged, and the first takes one sample
again. The cost: `make test` runs them in sequence.

**Tests.** The four tests themselves.
