# A call with an idle thread never returned

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The task stayed `running` after its function had returned. Also, each call that used tqdm ended its
  worker.
- **Cause:** The worker joined the non-daemon threads without a timeout, and counted tqdm's monitor as a thread of the
  call.
- **Fix:** The join ends when every thread waits for a notification, which none can then send. Otherwise the call raises
  after 30 s and names the threads. tqdm's monitor is stopped after each call.
- **Cost:** A call whose non-daemon thread needs over 30 s more, or polls for ever, fails.
- **Tests:** `tests/reproductions/clients/call_with_idle_thread_never_returns.py`, `tests/functions/test_call_state.py`.
