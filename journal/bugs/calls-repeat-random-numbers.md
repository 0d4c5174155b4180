# All calls drew the same random numbers

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After `from random import random` or `from numpy.random import rand` in the main script, each call got
  the same numbers.
- **Cause:** Those names are methods of a global generator, which was pickled by value with the function's globals.
- **Fix:** The two generators are pickled by reference.
- **Cost:** A seed that the caller sets no longer reaches such calls, as with `random.random()`. Any other global
  generator is still copied, and so are these by the serializers of `dask.distributed` and of Parsl's own executor.
- **Tests:** `tests/reproductions/clients/calls_repeat_random_numbers.py`.
