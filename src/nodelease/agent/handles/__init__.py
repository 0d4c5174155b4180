"""The agent's handles of its keeper, its supervisor and their containments."""
