"""The ranks and the step server of a run, in the agent's process."""
