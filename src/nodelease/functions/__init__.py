"""Python functions as tasks. Only users' processes import this package, because it unpickles."""
