# An ended request's node was never offered to the pilot that had lost it

- **Found by** reading, after a run on 1,000 nodes had once lent such a node to another pilot. That run was not traced,
  so this is the one cause that the code showed, and it is not proven to be that run's.
- **Cause.** After a `regrow` offer had expired or was declined in part, the backoff also dropped every later return to that pilot.
- **Fix.** Returns ignore the backoff. Each node is still offered only once.
- **Cost.** A node of a frozen pilot idles for `offer_timeout_s`.
- **Test.** `tests/scheduler/test_queue_order.py`.
