"""The way of output and result directories from a node to the shared file system."""
