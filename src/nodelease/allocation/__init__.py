"""The holder's side of the allocation protocol, without I/O and independent of any task queue."""
