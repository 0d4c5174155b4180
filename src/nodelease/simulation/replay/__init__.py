"""Replay of a workload trace through the real scheduler and negotiator, under three policies."""
