"""The nodes that a bridge gets from a batch system."""
