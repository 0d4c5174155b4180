"""The stored form of a queue: its log, snapshots and segments."""
