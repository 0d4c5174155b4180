# A test of loans replaced an agent before its exit

**Found by.** A run of the slow tests on four cores, beside six busy processes.

**Symptom.** One of nine cases of `test_loans_return_on_time` failed in its set-up: the new agent exited with "address
already in use".

**Cause.** The test sent SIGKILL to an agent and started its successor at once. An agent waits for the lock of its run
directory, but this successor has another one, so nothing waited for the port.

**Fix.** The test waits until the port is closed. With the exit delayed by 8 s, it failed before and passes now.

**Test.** `tests/loans/test_loans.py`.
