# The manual did not say which rank gets a step's input

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `nodelease exec -- wc -l < rows` on two nodes printed 3 and 0.
- **Cause:** By design, only the first rank gets the input.
- **Fix:** The manual says so.
- **Tests:** None, because the behavior is unchanged.
