"""The local cluster: every daemon as its own process on one machine."""
