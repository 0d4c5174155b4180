"""The node agent, which alone starts processes on its node, and the service host, which runs pilots."""
