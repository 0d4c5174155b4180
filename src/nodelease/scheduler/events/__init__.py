"""The event log: ownership history and usage, in the store and in the archive."""
