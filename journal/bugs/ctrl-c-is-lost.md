# A waiting command ignores Ctrl-C now and then

**Found by.** A test of `urgent request --wait` that hung under load.

**Symptom.** At least 3 of the first 64 commands in a loop went on waiting after SIGINT.

**Cause.** The client left each HTTP response to its finalizer, which calls `close` in Python and silently discards any
exception, also a `KeyboardInterrupt`.

**Fix.** The client closes the response itself. The same loop then lost 0 of 400.

**Tests.** `tests/client/test_interruption.py`.
