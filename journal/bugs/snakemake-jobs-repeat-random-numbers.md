# Snakemake jobs repeat random numbers

**Found by:** An independent test of the clients and connectors.

**Symptom:** Independent Snakemake jobs draw the same numbers from `numpy.random`. No fault is needed.

**Cause:** A plugin imports `numpy.random` before the worker forks, and NumPy does not reseed after a fork.

**Fix:** Each child reseeds NumPy's global generator.

**Cost:** None. A generator that a plugin creates itself at its import is not reseeded.

**Tests:** `tests/reproductions/clients/snakemake_jobs_repeat_random_numbers.py`.
