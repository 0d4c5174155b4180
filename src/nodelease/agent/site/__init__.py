"""What the agent's process does for a site: hooks, logins, GPUs, and life inside a batch job."""
