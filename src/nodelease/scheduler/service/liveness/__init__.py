"""Heartbeats between replicas. They decide only when a follower claims the lead, never what is safe."""
