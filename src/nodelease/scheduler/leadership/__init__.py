"""Which replica should lead, judged by the work that each completes. It does no I/O.

The replicas exchange their reports through the store, which each candidate reaches. A report decides only who
leads, never what is safe.
"""
