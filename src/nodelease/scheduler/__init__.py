"""The scheduler: it decides who owns each node. `core.Scheduler` is the state machine."""
