"""A deterministic fault simulator over the production state machines."""
