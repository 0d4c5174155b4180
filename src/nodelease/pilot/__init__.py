"""The pilot process: one durable task queue, launched directly on the agents of its nodes."""
