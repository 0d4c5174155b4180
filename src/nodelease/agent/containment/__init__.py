"""What the agent, the keeper and the supervisor share about a containment."""
