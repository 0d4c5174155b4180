"""The lifecycles of urgent requests, batch jobs, pilots and reservations."""
