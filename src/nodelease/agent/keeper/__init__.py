"""The keeper process, which holds the kernel timer."""
