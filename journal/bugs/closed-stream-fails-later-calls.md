# A closed standard stream fails later calls

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** After a call had closed a standard stream, a later call that used it raised `ValueError`.

**Cause.** The calls of a worker share `sys.stdin`, `sys.stdout` and `sys.stderr`.

**Fix.** The worker exits after such a call. A closed `sys.stderr` does not hide the call's exception.

**Cost.** The next call starts a new worker.

**Test.** `test_closed_stream_does_not_fail_later_calls` in `tests/functions/test_call_state.py`.
