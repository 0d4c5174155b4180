"""Adapters for other workflow systems. Each module needs the extra of its name."""
