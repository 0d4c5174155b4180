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
  one never does. An assigned attribute counts by its name in every class and function of that pickle.
- **Tests:** `test_worker_keeps_exactly_the_variables_that_its_initializer_has_used`.

## Regressions of that fix

- **Found by:** An independent test of the fix.
- **Symptom:** A call's closure overwrote the one that the initializer had stored. A dictionary that it had filled through an alias
  was emptied. Its `frame.size` froze `Settings.size`.
- **Cause:** A function's identity was its `id`, which Python reuses. Only names showed a use, and those of attributes had no owner.
- **Fix:** Each function gets a serial number. A variable whose pickle the initializer has changed is used too. The read of an
  attribute counts only directly on the global that holds its owner.
- **Cost:** A new worker pickles the initializer's variables up to twice.
- **Test:** The one after the one above.

## A regression of the second fix

- **Found by:** An independent test of that fix.
- **Symptom:** A call replaced a class attribute that the initializer had filled as `cls.fields`, if its pickle omitted the contents.
  One that it had only read as `self.detector` got the caller's later value.
- **Cause:** A read counted only on the global name of the class.
- **Fix:** It counts on each global and argument that is the class, a subclass or an instance of either. The arguments are those of
  a function's first call. Another local variable still hides its owner.
- **Test:** `test_worker_keeps_class_attributes_that_the_initializer_reads_through_an_instance_or_subclass`.
