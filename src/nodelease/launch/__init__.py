"""Worlds and steps: what runs inside a run's containments besides the user's processes."""
