"""Decides which nodes go to whom, and when. Nothing here changes the ledger; `reconcile.py` does."""
