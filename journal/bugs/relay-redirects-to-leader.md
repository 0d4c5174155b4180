# A follower did not relay a batch or an ordered call

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With `relay_to`, each line of a batch and a call with `call_id` were redirected to the unreachable leader.
- **Cause:** The relay saw only raised redirects, and passed on the leader's redirect to itself, which adds the term.
- **Fix:** A batch relays each request alone, so it still streams. The leader's redirect to itself is rewritten to the follower,
  with `relay_to`.
- **Rejected:** Relaying the whole batch would delay each answer until the last.
- **Cost:** A relayed batch takes one connection to the leader for each request.
- **Tests:** `test_follower_relays_a_batch_and_an_ordered_call`.
