"""Worker pools: the workers of another pilot system, run as tasks."""
