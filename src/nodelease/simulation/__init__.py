"""The real state machines on virtual time."""
