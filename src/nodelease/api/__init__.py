"""The HTTP API: server, authentication and routes."""
