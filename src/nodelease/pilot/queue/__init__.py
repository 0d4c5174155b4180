"""The task queue's state, and the requests that append to its log."""
