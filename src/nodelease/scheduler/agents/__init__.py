"""Stands between the leader, which speaks of sets of nodes in cluster time, and the single agents."""
