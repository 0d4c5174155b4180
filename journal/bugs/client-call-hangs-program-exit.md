# A call in a destructor hung the program's exit

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A program whose `__del__` stopped its pilot never exited on Python 3.11, and on 3.12 exited without the call.
- **Cause:** Each call to the scheduler starts a thread, and none can start while the interpreter exits.
- **Fix:** The exchange and the lookup of a name then run on the calling thread.
- **Cost:** Such a call does not watch the followers, so it leaves a frozen leader only after its timeout.
- **Tests:** `test_call_works_during_the_exit_of_the_interpreter` in `tests/client/test_failover.py`.
