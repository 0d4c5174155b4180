"""The scheduler's HTTP endpoints, dashboard and metrics."""
