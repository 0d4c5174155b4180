"""The keeper and the init, which contain an owner's processes, and the agent's handles of them."""
