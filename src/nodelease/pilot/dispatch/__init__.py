"""Which task starts on which node, and when an attempt has ended. It does no I/O."""
