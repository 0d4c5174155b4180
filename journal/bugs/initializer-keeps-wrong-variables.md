# A warm worker kept the wrong variables

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** An attribute that the initializer had set on a class or a function was reset before each call. A global that only
  an unused method read kept its first value. Functions of two files with one `__name__` shared their globals.
- **Cause:** The worker guessed both the identity of a scope, by its `__name__`, and the initializer's variables, as every global
  in its pickle.
- **Fix:** The caller names the identity of each function and of its globals. Globals, classes and functions follow one rule: a
  call sets each variable, unless the initializer has rebound it or has run code that names it. A trace function sees which code
  runs.
- **Rejected:** Comparing pickles before and after misses `count = 0`, and a container that a thread fills later.
- **Cost:** An initializer and its threads are traced until each function of its pickle has run, which slows their Python code if
  one never does. An attribute counts by its name in every class and function of that pickle. A variable that is only mutated
  through an alias or `getattr` is not seen.
- **Tests:** `test_worker_keeps_exactly_the_variables_that_its_initializer_has_used`.
