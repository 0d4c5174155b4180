"""Who owns each node: its states, the only transitions between them, and the invariants of the ledger."""
