"""Decides which nodes go to whom, and when. Nothing here changes the ledger; `reconcile.py` does."""

import importlib
import os

# When it loads, the OpenBLAS of NumPy starts a thread for each core, which costs 2 s of CPU time on 32 cores.
# The planner calls no BLAS routine. The variable is removed again, because commands inherit the environment.
if "OPENBLAS_NUM_THREADS" not in os.environ:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    importlib.import_module("numpy")
    del os.environ["OPENBLAS_NUM_THREADS"]
